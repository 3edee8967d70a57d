"""The Runtime of real processes: an asyncio loop and one thread for each job queue."""

import asyncio
import contextlib
import ctypes
import signal
import threading
import time
from array import array
from collections.abc import Callable, Coroutine
from functools import partial
from queue import SimpleQueue
from typing import Any, NoReturn, TypeAlias

import uvloop

from burstmesh.kernels.selected import kernels
from burstmesh.net.sockets import raise_descriptor_limit
from burstmesh.runtime import ResultT, Timer

EventListener: TypeAlias = Callable[[str, int, dict[str, Any]], None]

SHUTDOWN_TIMEOUT_S = 5.0
"""How long `run_process` waits for the main coroutine's clean-up."""
OPTIMIZER_QUEUES = ("state-", "direction-")
OPTIMIZER_NICENESS = 10
"""That of those queues' long batches of kernels, since other labs wait for a peer's transfers. With
19, any other busy process would almost stop the optimizer (journal/peer-data-path.md)."""
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3  # From glibc's malloc.h.


class JobThread(threading.Thread):
    def __init__(self, name: str, run_jobs: Callable[[], None]) -> None:
        def run_thread() -> None:
            if name.startswith(OPTIMIZER_QUEUES):
                kernels.set_background_niceness(OPTIMIZER_NICENESS, self.background_ns)
            run_jobs()

        super().__init__(target=run_thread, name=name, daemon=True)
        self.background_ns = array("q", [0])
        """The time in which temporary threads have run its batches, or waited for a core."""


class AsyncioRuntime:
    """Implements Runtime on the running loop. An exception in any loop callback is fatal."""

    def __init__(self) -> None:
        self.event_listeners: list[EventListener] = []
        self._loop = asyncio.get_running_loop()
        self._loop.set_exception_handler(self._handle_loop_exception)
        self._queues: dict[str, SimpleQueue[Callable[[], None] | None]] = {}
        self._threads: list[threading.Thread] = []
        self._cpu_clock_ids = [time.CLOCK_THREAD_CPUTIME_ID]
        self._failure: asyncio.Future[BaseException] = self._loop.create_future()
        self._is_stopped = False

    def get_time(self) -> float:
        # uvloop's clock has a resolution of one millisecond.
        return time.monotonic()

    def get_cpu_seconds(self) -> float:
        """Return the CPU time of the event thread, which must call this, and of the job threads."""
        cpu_s = 0.0
        for clock_id in self._cpu_clock_ids:
            with contextlib.suppress(OSError):  # The thread has ended after a fatal error.
                cpu_s += time.clock_gettime(clock_id)
        return cpu_s

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> Timer:
        return self._loop.call_later(delay_s, self._run_callback, callback)

    def call_from_thread(self, callback: Callable[[], None]) -> None:
        """Run `callback` on the event thread. This is the only thread-safe method."""
        try:
            self._loop.call_soon_threadsafe(self._run_callback, callback)
        except RuntimeError:
            if not self._loop.is_closed():
                raise

    def submit(
        self,
        queue: str,
        function: Callable[[], ResultT],
        on_done: Callable[[ResultT], None],
        on_error: Callable[[Exception], None] | None = None,
    ) -> None:
        def run_job() -> None:
            try:
                callback = partial(on_done, function())
            except Exception as error:
                callback = partial(on_error or self.fail, error)
                # Later jobs may depend on this one, so none may start after a fatal error.
                self._is_stopped |= on_error is None
            self.call_from_thread(callback)

        if queue not in self._queues:
            jobs: SimpleQueue[Callable[[], None] | None] = SimpleQueue()
            thread = JobThread(queue, partial(self._run_jobs, jobs))
            thread.start()  # If this fails, `close` must not join the thread.
            self._threads.append(thread)
            self._queues[queue] = jobs
        self._queues[queue].put(run_job)

    def record_event(self, name: str, step: int, **fields: Any) -> None:
        for listener in self.event_listeners:
            listener(name, step, fields)

    def fail(self, error: BaseException) -> None:
        """Stop all jobs and timers, and make `wait_for_failure` raise `error`."""
        self._is_stopped = True
        if not self._failure.done():
            self._failure.set_result(error)

    async def wait_for_failure(self) -> NoReturn:
        raise await asyncio.shield(self._failure)

    def close(self, timeout_s: float = 0.0) -> None:
        """Drop queued jobs, and wait up to `timeout_s` for the running ones."""
        self._is_stopped = True
        for jobs in self._queues.values():
            jobs.put(None)
        deadline = time.monotonic() + timeout_s
        for thread in self._threads:
            thread.join(max(0.0, deadline - time.monotonic()))

    def _run_callback(self, callback: Callable[[], None]) -> None:
        if not self._failure.done():
            callback()

    def _run_jobs(self, jobs: SimpleQueue[Callable[[], None] | None]) -> None:
        self._cpu_clock_ids.append(time.pthread_getcpuclockid(threading.get_ident()))
        while (job := jobs.get()) and not self._is_stopped:
            job()
            del job  # An idle thread must not keep the last job's buffers alive.

    def _handle_loop_exception(self, _: object, context: dict[str, Any]) -> None:
        self.fail(context.get("exception") or RuntimeError(context["message"]))


def retain_freed_memory() -> None:
    """Keep freed payloads in glibc's heap, so that later payloads cause no page faults."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, 32 << 20)
        mallopt(_M_TRIM_THRESHOLD, (1 << 31) - 1)


def run_process(
    main: Callable[[AsyncioRuntime], Coroutine[Any, Any, ResultT]], restore_handlers: bool = False
) -> ResultT | None:
    """Run `main` on the main thread and return its result, or None after SIGTERM or SIGINT.

    A signal or a fatal error cancels `main`, whose `finally` blocks may still await. A fatal error
    is then raised from here. Afterwards both signals are ignored, unless `restore_handlers` is set.
    """
    handlers = {number: signal.getsignal(number) for number in (signal.SIGTERM, signal.SIGINT)}
    raise_descriptor_limit()
    retain_freed_memory()
    loop, late_signals = uvloop.new_event_loop(), list[int]()
    try:
        result = loop.run_until_complete(_supervise_main(main, late_signals))
    finally:
        if tasks := asyncio.all_tasks(loop):
            for task in tasks:
                task.cancel()
            loop.run_until_complete(asyncio.wait(tasks, timeout=1.0))
        loop.close()
    if restore_handlers:
        for number, handler in handlers.items():
            signal.signal(number, handler)
    return None if late_signals else result


async def _supervise_main(
    main: Callable[[AsyncioRuntime], Coroutine[Any, Any, ResultT]], late_signals: list[int]
) -> ResultT | None:
    """`late_signals` receives the signals from this function's end until the loop closes."""
    runtime = AsyncioRuntime()
    signalled = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, signalled.set)
    main_task = asyncio.create_task(main(runtime))
    failure_task = asyncio.create_task(runtime.wait_for_failure())
    tasks = [main_task, failure_task, asyncio.create_task(signalled.wait())]
    await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    main_task.cancel()
    await asyncio.wait([main_task], timeout=SHUTDOWN_TIMEOUT_S)
    runtime.close(timeout_s=1.0)
    if failure_task.done():
        if main_task.done() and not main_task.cancelled():
            main_task.exception()  # Marks it as retrieved: the fatal error is the cause.
        failure_task.result()
    result = main_task.result() if main_task.done() and not main_task.cancelled() else None
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda number, _: late_signals.append(number))
    await asyncio.sleep(0.001)  # The loop reads the signals that arrived while the runtime closed.
    return None if signalled.is_set() else result
