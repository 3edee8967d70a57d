/* How a C function becomes a Python function.
 *
 *     KERNEL(scale_values, "Fd") {
 *         REQUIRE(arguments[0].size > 0);
 *         ...
 *         RETURN(0);
 *     }
 *
 * The signature has one letter for each argument. A capital letter marks a writable buffer.
 *
 *     i     integer, taken modulo 2^64        d     double
 *     b B   contiguous buffer, as bytes       f F   contiguous float32 array
 *     w W   contiguous int32 array            l L   contiguous int64 array
 *     m M   matrix of float32 or bf16 (as uint16) with contiguous rows; a vector counts as one row;
 *           None has no rows; a list of matrices is their vertical concatenation
 *
 * A kernel runs in the default floating-point mode, whatever another library has set, and without
 * the GIL unless its buffers are small. It allocates no arrays, and REQUIREs that its buffers are
 * large enough before it touches them.
 * A failed REQUIRE raises ValueError. The result is a Python float.
 *
 * Between `start_batch` and `finish_batch`, a thread's calls are only queued, and return None.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <ctype.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>
#include <unistd.h>

enum { MAX_KERNELS = 64 };
/* A kernel with fewer bytes of buffers takes less time than another wait for the GIL can. */
enum { MIN_BYTES_WITHOUT_GIL = 1 << 16 };
enum { MIN_BACKGROUND_BYTES = 1 << 25 };

typedef struct {
    int64_t rows, columns, stride; /* The stride between rows is in bytes. */
    bool is_bf16;
    char *data;
    const Py_buffer *segments; /* If not NULL, it replaces `data`: one for each `segment_rows`. */
    uint32_t segment_rows;
} Matrix;

typedef struct {
    void *data;
    int64_t size; /* In items; in bytes for b and B. */
    int64_t integer;
    double real;
    Matrix matrix;
} Argument;

typedef struct {
    double value;
    const char *failed_condition;
} Result;

typedef Result Kernel(const Argument *arguments);

#define REQUIRE(condition) do { if (!(condition)) return (Result){0, #condition}; } while (0)
#define RETURN(value) return (Result){(value), NULL}

static PyMethodDef methods[MAX_KERNELS + 1];
static int method_count;

#define KERNEL(name, signature)                                                                \
    static Kernel name;                                                                        \
    static PyObject *call_##name(PyObject *module, PyObject *const *objects, Py_ssize_t count) { \
        return call_kernel(name, #name, signature, objects, count);                            \
    }                                                                                          \
    __attribute__((constructor)) static void register_##name(void) {                           \
        methods[method_count++] = (PyMethodDef){#name, (PyCFunction)call_##name, METH_FASTCALL}; \
    }                                                                                          \
    static Result name(const Argument *arguments)

/* Installs `mode` as the floating-point control register, and returns the previous value. */
#if defined(__x86_64__)
enum { DEFAULT_FLOAT_MODE = 0x1f80 };
static uint64_t swap_float_mode(uint64_t mode) {
    uint64_t previous = __builtin_ia32_stmxcsr();
    __builtin_ia32_ldmxcsr(mode);
    return previous;
}
#elif defined(__aarch64__)
enum { DEFAULT_FLOAT_MODE = 0 };
static uint64_t swap_float_mode(uint64_t mode) {
    uint64_t previous;
    __asm__ volatile("mrs %0, fpcr; msr fpcr, %1" : "=&r"(previous) : "r"(mode) : "memory");
    return previous;
}
#else
enum { DEFAULT_FLOAT_MODE = 0 };
static uint64_t swap_float_mode(uint64_t mode) { return mode; }
#endif

/* Describes `view` in `argument`. Returns false if it is not of the type that `letter` names. */
static bool parse_buffer(const Py_buffer *view, char letter, Argument *argument) {
    char format = view->format[strlen(view->format) - 1];
    int64_t item_size = letter == 'b' ? 1 : view->itemsize;
    argument->data = view->buf;
    argument->size = view->len / item_size;
    if (view->len && (uintptr_t)view->buf % item_size) return false;
    if (letter != 'm')
        return PyBuffer_IsContiguous(view, 'C') &&
               (letter == 'b' || (letter == 'f' && format == 'f') ||
                (strchr("ilq", format) && letter == (item_size == 4 ? 'w' : 'l')));
    if (view->ndim < 1 || view->ndim > 2 || !strchr("fH", format)) return false;
    int64_t rows = view->ndim == 2 ? view->shape[0] : 1, columns = view->shape[view->ndim - 1];
    if (columns > 1 && view->strides[view->ndim - 1] != item_size) return false;
    Matrix *matrix = &argument->matrix;
    if (!matrix->data) {
        *matrix = (Matrix){rows, columns, view->strides[0], format == 'H', view->buf, NULL, rows};
        return true;
    }
    if (!matrix->segments) matrix->segments = view - 1;
    matrix->rows += rows;
    return 0 < rows && rows <= matrix->segment_rows && columns == matrix->columns &&
           (matrix->rows - rows) % matrix->segment_rows == 0 &&
           view->strides[0] == matrix->stride && (format == 'H') == matrix->is_bf16;
}

static Py_ssize_t count_items(PyObject *object, char letter) {
    if (tolower(letter) != 'm') return 1;
    return PyList_Check(object) ? PyList_GET_SIZE(object) : object != Py_None;
}

/* A call with parsed arguments. Its views keep their buffers alive. */
typedef struct Call {
    struct Call *next;
    Kernel *kernel;
    const char *name;
    Py_buffer *views;
    Py_ssize_t view_count;
    Argument arguments[];
} Call;

/* The calls of this thread's batch, and where the next one is linked. That is NULL without a batch. */
static _Thread_local Call *batch_calls, **batch_end;

static void free_call(Call *call) {
    while (call->view_count) PyBuffer_Release(&call->views[--call->view_count]);
    PyMem_Free(call->views);
    PyMem_Free(call);
}

typedef struct {
    Call *calls;
    int niceness; /* What the executing thread adds to its own. */
    Result result;
    const char *name;
} Execution;

static void *execute_calls(void *argument) {
    Execution *execution = argument;
    Result *result = &execution->result;
    if (execution->niceness && nice(execution->niceness)) {} /* A sandbox may refuse it. */
    uint64_t previous_mode = swap_float_mode(DEFAULT_FLOAT_MODE);
    for (Call *call = execution->calls; call && !result->failed_condition && !(result->value < 0); call = call->next) {
        Kernel *volatile kernel = call->kernel; /* Inlining could move arithmetic past the swap. */
        *result = kernel(call->arguments), execution->name = call->name;
    }
    swap_float_mode(previous_mode);
    return NULL;
}

/* If not 0, this thread's long batches run on a temporary thread with that much more niceness.
 * A thread cannot regain its priority, and one of low priority must never wait for or hold the GIL. */
static _Thread_local int background_niceness;
static _Thread_local int64_t *background_ns; /* The total of this thread's waits for those. */

static int64_t get_time_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

/* Runs and frees the list `calls`. Returns the last result, or the first one that is negative. */
__attribute__((noinline)) static PyObject *run_calls(Call *calls) {
    Py_ssize_t byte_count = 0;
    for (Call *call = calls; call; call = call->next) {
        if (!call->view_count) byte_count += MIN_BYTES_WITHOUT_GIL; /* It may block. */
        for (Py_ssize_t index = 0; index < call->view_count; index++)
            byte_count += call->views[index].len;
    }
    Execution execution = {calls, byte_count < MIN_BACKGROUND_BYTES ? 0 : background_niceness};
    PyThreadState *thread_state = byte_count < MIN_BYTES_WITHOUT_GIL ? NULL : PyEval_SaveThread();
    pthread_t thread;
    const int64_t start_ns = execution.niceness ? get_time_ns() : 0;
    if (execution.niceness && !pthread_create(&thread, NULL, execute_calls, &execution))
        pthread_join(thread, NULL), *background_ns += get_time_ns() - start_ns;
    else
        execution.niceness = 0, execute_calls(&execution);
    const Result result = execution.result;
    const char *name = execution.name;
    if (thread_state) PyEval_RestoreThread(thread_state);
    for (Call *next; calls; calls = next) next = calls->next, free_call(calls);
    if (!result.failed_condition) return PyFloat_FromDouble(result.value);
    return PyErr_Format(PyExc_ValueError, "%s requires %s", name, result.failed_condition);
}

__attribute__((noinline)) static PyObject *call_kernel(Kernel *kernel, const char *name,
        const char *signature, PyObject *const *objects, Py_ssize_t count) {
    if (count != (Py_ssize_t)strlen(signature))
        return PyErr_Format(PyExc_TypeError, "%s takes %zu arguments", name, strlen(signature));
    Py_ssize_t item_count = 0, view_count = 0;
    for (int index = 0; index < count; index++)
        item_count += count_items(objects[index], signature[index]);
    Py_buffer *views = PyMem_New(Py_buffer, item_count);
    Call *call = views ? PyMem_Malloc(sizeof(Call) + count * sizeof(Argument)) : NULL;
    if (!call) return PyMem_Free(views), PyErr_NoMemory();
    *call = (Call){NULL, kernel, name, views};
    Argument *arguments = call->arguments;
    for (int index = 0; index < count && !PyErr_Occurred(); index++) {
        char letter = signature[index];
        PyObject *object = objects[index];
        Argument *argument = &arguments[index];
        *argument = (Argument){0};
        if (letter == 'i') argument->integer = PyLong_AsUnsignedLongLongMask(object);
        if (letter == 'd') argument->real = PyFloat_AsDouble(object);
        if (letter == 'i' || letter == 'd') continue;
        bool is_list = tolower(letter) == 'm' && PyList_Check(object);
        for (int item = 0; item < count_items(object, letter) && !PyErr_Occurred(); item++)
            if (PyObject_GetBuffer(is_list ? PyList_GET_ITEM(object, item) : object,
                    &views[view_count], isupper(letter) ? PyBUF_RECORDS : PyBUF_RECORDS_RO) == 0 &&
                !parse_buffer(&views[view_count++], tolower(letter), argument))
                PyErr_Format(PyExc_TypeError, "%s: argument %d is not a %c", name, index, letter);
    }
    call->view_count = view_count;
    if (PyErr_Occurred()) return free_call(call), NULL;
    if (!batch_end) return run_calls(call);
    *batch_end = call, batch_end = &call->next;
    Py_RETURN_NONE;
}

static PyObject *start_batch(PyObject *module, PyObject *unused) {
    if (batch_end) return PyErr_Format(PyExc_RuntimeError, "batches of kernels cannot be nested");
    batch_end = &batch_calls;
    Py_RETURN_NONE;
}

static PyObject *finish_batch(PyObject *module, PyObject *unused) {
    Call *calls = batch_calls;
    batch_calls = NULL, batch_end = NULL;
    return run_calls(calls);
}

/* (niceness, background_ns). That array must last as long as the thread calls kernels. */
KERNEL(set_background_niceness, "iL") {
    REQUIRE(arguments[1].size == 1);
    background_niceness = arguments[0].integer, background_ns = arguments[1].data;
    RETURN(0);
}

/* Like bytes(buffer), but without the GIL during a large copy and its page faults. */
static PyObject *copy_to_bytes(PyObject *module, PyObject *buffer) {
    Py_buffer view;
    if (PyObject_GetBuffer(buffer, &view, PyBUF_SIMPLE)) return NULL;
    PyObject *copy = PyBytes_FromStringAndSize(NULL, view.len);
    if (copy && view.len) {
        PyThreadState *thread_state = view.len < MIN_BYTES_WITHOUT_GIL ? NULL : PyEval_SaveThread();
        memcpy(PyBytes_AS_STRING(copy), view.buf, view.len);
        if (thread_state) PyEval_RestoreThread(thread_state);
    }
    PyBuffer_Release(&view);
    return copy;
}

/* (words, index, expected, desired). Returns the previous word. It is a full memory barrier. */
static PyObject *compare_exchange(PyObject *module, PyObject *arguments) {
    Py_buffer view;
    Py_ssize_t index;
    unsigned long long word, desired;
    if (!PyArg_ParseTuple(arguments, "w*nKK", &view, &index, &word, &desired)) return NULL;
    int is_valid = 0 <= index && index < view.len / 8 && !((uintptr_t)view.buf % 8);
    if (is_valid) word = __sync_val_compare_and_swap((uint64_t *)view.buf + index, word, desired);
    PyBuffer_Release(&view);
    if (!is_valid) return PyErr_Format(PyExc_ValueError, "no aligned word has index %zd", index);
    return PyLong_FromUnsignedLongLong(word);
}

__attribute__((constructor)) static void register_functions(void) {
    methods[method_count++] = (PyMethodDef){"compare_exchange", compare_exchange, METH_VARARGS};
    methods[method_count++] = (PyMethodDef){"start_batch", start_batch, METH_NOARGS};
    methods[method_count++] = (PyMethodDef){"finish_batch", finish_batch, METH_NOARGS};
    methods[method_count++] = (PyMethodDef){"copy_to_bytes", copy_to_bytes, METH_O};
}
