"""Pools of threads and processes, and ordered maps over them with bounded memory."""

import multiprocessing
import os
import signal
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import contextmanager
from typing import TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


def get_core_count() -> int:
    return len(os.sched_getaffinity(0))


def map_in_threads(
    function: Callable[[ItemT], ResultT], items: Iterable[ItemT], thread_count: int
) -> Iterator[ResultT]:
    return _map_lazily(ThreadPoolExecutor(thread_count), function, items, 2 * thread_count)


def map_in_processes(
    function: Callable[[ItemT], ResultT], items: Iterable[ItemT]
) -> Iterator[ResultT]:
    """Map in one child process for each core, up to 16."""
    process_count = min(get_core_count(), 16)
    executor = create_process_pool(process_count, "spawn")
    return _map_lazily(executor, function, items, 4 * process_count)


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
    try:
        for item in items:
            pending.append(executor.submit(function, item))
            if len(pending) > window:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        executor.shutdown(cancel_futures=True)
