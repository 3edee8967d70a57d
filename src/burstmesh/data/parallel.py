"""Pools of threads and processes, and ordered maps over them with bounded memory."""

import multiprocessing
import os
import signal
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


def get_core_count() -> int:
    return len(os.sched_getaffinity(0))


class _DaemonThreadExecutor(Executor):
    """Unlike ThreadPoolExecutor's threads, these do not delay the interpreter's exit."""

    def __init__(self, thread_count: int) -> None:
        self._thread_count = thread_count
        self._threads: list[threading.Thread] = []
        self._tasks: SimpleQueue[tuple[Future[Any], Callable[[], Any]] | None] = SimpleQueue()
        self._is_cancelled = False

    def submit(
        self, function: Callable[..., ResultT], /, *arguments: Any, **keywords: Any
    ) -> Future[ResultT]:
        future: Future[ResultT] = Future()
        self._tasks.put((future, partial(function, *arguments, **keywords)))
        if len(self._threads) < self._thread_count:
            (thread := threading.Thread(target=self._run_tasks, daemon=True)).start()
            self._threads.append(thread)
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        self._is_cancelled = cancel_futures
        for _ in range(self._thread_count):
            self._tasks.put(None)
        for thread in self._threads if wait else ():
            thread.join()

    def _run_tasks(self) -> None:
        while (task := self._tasks.get()) and not self._is_cancelled:
            future, function = task
            try:
                future.set_result(function())
            except BaseException as error:
                future.set_exception(error)


def map_in_threads(
    function: Callable[[ItemT], ResultT],
    items: Iterable[ItemT],
    thread_count: int,
    is_daemon: bool = True,
) -> Iterator[ResultT]:
    """With `is_daemon`, a stop signal ends the process although a call is blocked in I/O."""
    executor = (_DaemonThreadExecutor if is_daemon else ThreadPoolExecutor)(thread_count)
    return _map_lazily(executor, function, items, 2 * thread_count)


def create_process_pool(process_count: int, start_method: str) -> Executor:
    """Return an executor whose processes end with this one."""
    from concurrent.futures import ProcessPoolExecutor

    context = multiprocessing.get_context(start_method)
    return ProcessPoolExecutor(process_count, context, _bind_to_parent)


@contextmanager
def defer_stop_signals() -> Iterator[None]:
    """Block SIGINT and SIGTERM while a pool forks. Its processes unblock them when they are ready.

    Python discards an exception in a fork's hooks, and a partly started pool never ends.
    """
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


def _bind_to_parent() -> None:
    """Leave Ctrl-C to the parent process, and exit when it is killed."""

    def exit_after_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)  # A fork inherits the parent's handler.
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOP_SIGNALS)
    threading.Thread(target=exit_after_parent, daemon=True).start()


def _map_lazily(
    executor: Executor, function: Callable[[ItemT], ResultT], items: Iterable[ItemT], window: int
) -> Iterator[ResultT]:
    """Like `Executor.map`, but with at most `window` items submitted ahead of the consumer."""
    pending: deque[Future[ResultT]] = deque()
    is_interrupted = False
    try:
        for item in items:
            pending.append(executor.submit(function, item))
            if len(pending) > window:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    except KeyboardInterrupt:
        is_interrupted = True
        raise
    finally:
        executor.shutdown(wait=not is_interrupted, cancel_futures=True)
