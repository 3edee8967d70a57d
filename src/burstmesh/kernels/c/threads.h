/* A pool of helper threads, which share the loops of one calling thread.
 *
 * A loop's items start in the caller's queue. A thread takes items from the front of its own queue,
 * and when that is empty, it steals the back half of the longest one. So the caller waits only for
 * items that have begun, and a thread's items are mostly consecutive. No result may depend on which
 * thread runs an item. journal/engine-threads.md has the measurements.
 */
#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/syscall.h>

enum { MAX_THREADS = 32 }; /* A futex has this many bits to select the threads that it wakes. */
enum { STACK_BYTES = 256 << 10, CALLER_SPIN_NS = 200000 };
enum { HELPER_SPIN_NS = 1000000 }; /* Longer than the Python code between two kernels. */

typedef struct {
    int64_t first, end;
    int64_t previous; /* `first` of this thread's previous item of the loop, or -1. */
    char *workspace;  /* It still holds what the previous item left there. */
} Item;

#define FOR_ITEM(index) FOR_RANGE(index, item.first, item.end, 1)

typedef void RunItem(const void *context, Item item);

typedef struct {
    RunItem *run_item;
    const void *context;
    int64_t count, item_size; /* An item is a range of up to `item_size` of the `count` indices. */
    char *workspace;          /* The caller's. Each helper has its own. */
    int64_t workspace_bytes;
} Loop;

typedef struct {
    _Alignas(128) _Atomic uint64_t queue; /* The first item, and in the upper half the end. */
    char *workspace;
    uint64_t loop_number;
    int64_t previous;
} Thread;

static struct {
    _Atomic uintptr_t caller;
    _Atomic int64_t requested_count, requested_bytes;
    atomic_bool is_busy;
    _Atomic int helper_count, thread_count;
    int64_t workspace_bytes;
    Loop loop; /* A helper may read these two only while it holds an unfinished item. */
    uint64_t loop_number;
    _Alignas(128) _Atomic uint32_t start_count, sleeping_helpers;
    _Alignas(128) _Atomic uint32_t unfinished_count, is_caller_sleeping;
    Thread threads[MAX_THREADS];
} pool;

INLINE void call_futex(_Atomic uint32_t *word, int operation, uint32_t value, uint32_t threads) {
    syscall(SYS_futex, word, operation | FUTEX_PRIVATE_FLAG, value, NULL, NULL, threads);
}

INLINE uint32_t get_queue_length(uint64_t queue) { return (queue >> 32) - (uint32_t)queue; }

/* Returns an item for `thread`, or -1 if its queue is empty and it can steal nothing. */
static int64_t take_item(Thread *thread) {
    for (;;) {
        Thread *victim = thread;
        uint64_t queue = thread->queue;
        if (get_queue_length(queue)) {
            if (atomic_compare_exchange_weak(&thread->queue, &queue, queue + 1))
                return (uint32_t)queue;
            continue;
        }
        if (thread - pool.threads >= pool.thread_count) return -1;
        FOR(index, pool.helper_count + 1) {
            uint64_t other = pool.threads[index].queue;
            if (get_queue_length(other) > get_queue_length(queue))
                victim = &pool.threads[index], queue = other;
        }
        if (victim == thread) return -1;
        uint64_t first = (uint32_t)queue, middle = first + get_queue_length(queue) / 2;
        if (!atomic_compare_exchange_weak(&victim->queue, &queue, middle << 32 | first)) continue;
        thread->queue = queue - first + middle + 1;
        return middle;
    }
}

INLINE void run_item(Loop loop, int64_t first, int64_t previous, char *workspace) {
    int64_t end = MIN(first + loop.item_size, loop.count);
    loop.run_item(loop.context, (Item){first, end, previous, workspace});
}

static void run_queued_items(int index) {
    Thread *thread = &pool.threads[index];
    for (int64_t item; (item = take_item(thread)) >= 0;) {
        if (thread->loop_number != pool.loop_number) thread->previous = -1;
        thread->loop_number = pool.loop_number;
        run_item(pool.loop, item * pool.loop.item_size, thread->previous, thread->workspace);
        thread->previous = item * pool.loop.item_size;
        if (--pool.unfinished_count == 0 && pool.is_caller_sleeping)
            call_futex(&pool.unfinished_count, FUTEX_WAKE, 1, 0);
    }
}

static void *run_helper(void *argument) {
    int index = (intptr_t)argument;
    swap_float_mode(DEFAULT_FLOAT_MODE);
    for (;;) {
        uint32_t start_count = pool.start_count, bit = 1u << index;
        run_queued_items(index);
        int64_t deadline = index < pool.thread_count ? get_time_ns() + HELPER_SPIN_NS : 0;
        while (pool.start_count == start_count && get_time_ns() < deadline) sched_yield();
        if (pool.start_count != start_count) continue;
        pool.sleeping_helpers |= bit;
        call_futex(&pool.start_count, FUTEX_WAIT_BITSET, start_count, bit);
        pool.sleeping_helpers &= ~bit;
    }
    return NULL;
}

/* Returns false if a limit on memory or on threads does not allow another helper. */
static bool start_helper(void) {
    int64_t size = pool.workspace_bytes, index = pool.helper_count + 1;
    void *memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) return false;
    pool.threads[index].workspace = memory;
    pthread_t thread;
    pthread_attr_t attributes;
    sigset_t all_signals, previous_signals;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, STACK_BYTES);
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    bool has_started = pthread_create(&thread, &attributes, run_helper, (void *)index) == 0;
    pthread_sigmask(SIG_SETMASK, &previous_signals, NULL);
    pthread_attr_destroy(&attributes);
    if (has_started) pool.helper_count++;
    else munmap(memory, size);
    return has_started;
}

/* Returns the most threads that a loop of the calling thread has. */
static int64_t get_thread_count(void) {
    return pool.caller == (uintptr_t)pthread_self() ? pool.requested_count : 1;
}

/* Returns whether the calling thread has helpers for `loop`. If so, it must clear `is_busy`. */
static bool acquire_helpers(Loop loop) {
    int64_t count = get_thread_count();
    if (count == 1 || atomic_exchange(&pool.is_busy, true)) return false;
    if (!pool.helper_count) pool.workspace_bytes = pool.requested_bytes;
    if (loop.workspace_bytes > pool.workspace_bytes) {
        pool.is_busy = false;
        return false;
    }
    while (pool.helper_count + 1 < count)
        if (!start_helper()) pool.requested_count = count = pool.helper_count + 1;
    pool.thread_count = count;
    return true;
}

static void run_loop_serially(Loop loop) {
    FOR_RANGE(first, 0, loop.count, loop.item_size)
        run_item(loop, first, first ? first - loop.item_size : -1, loop.workspace);
}

static void run_loop(Loop loop) {
    uint64_t item_count = (loop.count + loop.item_size - 1) / loop.item_size;
    if (item_count <= 1 || item_count > UINT32_MAX || !acquire_helpers(loop)) {
        run_loop_serially(loop);
        return;
    }
    pool.loop = loop, pool.loop_number++;
    pool.threads[0].workspace = loop.workspace;
    pool.unfinished_count = item_count;
    pool.threads[0].queue = item_count << 32;
    pool.start_count++;
    uint32_t helpers = pool.sleeping_helpers & UINT32_MAX >> (MAX_THREADS - pool.thread_count);
    if (helpers) call_futex(&pool.start_count, FUTEX_WAKE_BITSET, MAX_THREADS, helpers);
    run_queued_items(0);
    int64_t deadline = get_time_ns() + CALLER_SPIN_NS;
    for (uint32_t count; (count = pool.unfinished_count);) {
        if (get_time_ns() < deadline) continue;
        pool.is_caller_sleeping = true;
        call_futex(&pool.unfinished_count, FUTEX_WAIT, count, 0);
        pool.is_caller_sleeping = false;
    }
    pool.is_busy = false;
}

/* Runs a loop whose `count` indices each cost about as much as `value_count` elementwise values. */
INLINE void run_rows(RunItem *run_item, const void *context, int64_t count, int64_t value_count) {
    run_loop((Loop){run_item, context, count, (16 << 10) / (value_count + 1) + 1});
}

KERNEL(set_threads, "iii") {
    REQUIRE(arguments[1].integer >= 1);
    pool.requested_bytes = arguments[2].integer;
    pool.requested_count = MIN(arguments[1].integer, MAX_THREADS);
    pool.caller = arguments[0].integer;
    RETURN(pool.helper_count);
}

/* The child of a fork has no helpers. */
static void reset_pool(void) {
    FOR(index, pool.helper_count) munmap(pool.threads[index + 1].workspace, pool.workspace_bytes);
    memset(&pool, 0, sizeof pool);
}

__attribute__((constructor)) static void register_fork_handler(void) {
    pthread_atfork(NULL, NULL, reset_pool);
}
