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
 *     m M   2-dimensional array of float32 or bf16 (uint16), with contiguous rows or columns
 *
 * A kernel runs without the GIL and in the default floating-point mode, whatever another library
 * has set. It allocates nothing, and REQUIREs that its buffers are large enough before it touches
 * them. A failed REQUIRE raises ValueError. The result is a Python float.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <ctype.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum { MAX_ARGUMENTS = 24, MAX_KERNELS = 64 };

typedef struct {
    void *data;
    int64_t size;                                     /* in items; in bytes for b and B */
    int64_t rows, columns, row_stride, column_stride; /* m and M only; strides are in items */
    bool is_bf16;                                     /* m and M only */
    int64_t integer;                                  /* i */
    double real;                                      /* d */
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
    *argument = (Argument){view->buf, view->len / item_size, .is_bf16 = format == 'H'};
    if (view->len && (uintptr_t)view->buf % item_size) return false;
    if (letter == 'm') {
        if (view->ndim != 2 || !strchr("fH", format)) return false;
        argument->rows = view->shape[0];
        argument->columns = view->shape[1];
        argument->row_stride = view->strides[0] / item_size;
        argument->column_stride = view->shape[1] > 1 ? view->strides[1] / item_size : 1;
        return argument->column_stride == 1 || argument->row_stride == 1;
    }
    bool is_integer = strchr("ilq", format);
    return PyBuffer_IsContiguous(view, 'C') &&
           (letter == 'b' || (letter == 'f' && format == 'f') ||
            (is_integer && letter == (item_size == 4 ? 'w' : 'l')));
}

__attribute__((noinline)) static PyObject *call_kernel(Kernel *kernel, const char *name,
        const char *signature, PyObject *const *objects, Py_ssize_t count) {
    if (count != (Py_ssize_t)strlen(signature) || count > MAX_ARGUMENTS)
        return PyErr_Format(PyExc_TypeError, "%s takes %zu arguments", name, strlen(signature));
    Argument arguments[MAX_ARGUMENTS];
    Py_buffer views[MAX_ARGUMENTS];
    int view_count = 0;
    for (int index = 0; index < count && !PyErr_Occurred(); index++) {
        char letter = signature[index];
        int flags = isupper(letter) ? PyBUF_RECORDS : PyBUF_RECORDS_RO;
        if (letter == 'i') {
            arguments[index].integer = PyLong_AsUnsignedLongLongMask(objects[index]);
        } else if (letter == 'd') {
            arguments[index].real = PyFloat_AsDouble(objects[index]);
        } else if (PyObject_GetBuffer(objects[index], &views[view_count], flags) == 0 &&
                   !parse_buffer(&views[view_count++], tolower(letter), &arguments[index])) {
            PyErr_Format(PyExc_TypeError, "%s: argument %d is not of type %c", name, index, letter);
        }
    }
    Result result = {0};
    if (!PyErr_Occurred()) {
        Py_BEGIN_ALLOW_THREADS
        uint64_t previous_mode = swap_float_mode(DEFAULT_FLOAT_MODE);
        Kernel *volatile opaque_kernel = kernel; /* Inlining could move arithmetic past the swap. */
        result = opaque_kernel(arguments);
        swap_float_mode(previous_mode);
        Py_END_ALLOW_THREADS
    }
    while (view_count) PyBuffer_Release(&views[--view_count]);
    if (result.failed_condition)
        PyErr_Format(PyExc_ValueError, "%s requires %s", name, result.failed_condition);
    return PyErr_Occurred() ? NULL : PyFloat_FromDouble(result.value);
}
