"""A process that holds one contender. Instruction set limits are read when a process starts."""

import multiprocessing
import os
from concurrent.futures import Future, ProcessPoolExecutor
from typing import Any
from unittest import mock

from benchmarks.engine import native

_contender: Any = None


class ContenderProcess(ProcessPoolExecutor):
    def __init__(self, environment: dict[str, str], *arguments: object) -> None:
        super().__init__(1, multiprocessing.get_context("spawn"))
        with mock.patch.dict(os.environ, environment | {"OMP_NUM_THREADS": "1"}):
            self.submit(_create_contender, *arguments).result()

    def call_method(self, method: str, *arguments: object) -> Future[Any]:
        return self.submit(_call_contender, method, *arguments)


def _create_contender(side: str, *arguments: Any) -> None:
    global _contender
    if side == "native":
        _contender = native.NativeContender(*arguments)
    else:
        from benchmarks.engine.pytorch import TorchContender

        _contender = TorchContender(*arguments)


def _call_contender(method: str, *arguments: object) -> object:
    return getattr(_contender, method)(*arguments)
