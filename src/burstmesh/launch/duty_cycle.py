"""A CPU quota without cgroups: SIGSTOP and SIGCONT, timed by the process's CPU clock."""

import asyncio
import ctypes
import os
import signal
import time

PERIOD_S = 0.05
MIN_SLICE_S = 0.005
"""Timers resolve about 1 ms."""
_libc = ctypes.CDLL(None)


class DutyCycle:
    """A token bucket of CPU seconds for all threads of `pid`. Cancel it when `pid` is reaped."""

    def __init__(self, pid: int, cpus: float) -> None:
        self._pid = pid
        self._cpus = cpus
        self._slice_s = max(MIN_SLICE_S, PERIOD_S * min(cpus, 1))
        self._loop = asyncio.get_running_loop()
        self._clock_id = _get_cpu_clock_id(pid)
        self._cpu_s = time.clock_gettime(self._clock_id)
        self._updated_at = self._loop.time()
        self._balance_s = 0.0
        self._is_stopped = False
        self._update_balance()

    def cancel(self) -> None:
        self._timer.cancel()

    def resume_process(self) -> None:
        if self._is_stopped:
            os.kill(self._pid, signal.SIGCONT)
            self._is_stopped = False

    def _update_balance(self) -> None:
        now, cpu_s = self._loop.time(), time.clock_gettime(self._clock_id)
        change_s = (now - self._updated_at) * self._cpus - (cpu_s - self._cpu_s)
        self._balance_s = min(self._balance_s + change_s, self._slice_s)
        self._updated_at, self._cpu_s = now, cpu_s
        if self._balance_s < 0:
            os.kill(self._pid, signal.SIGSTOP)
            self._is_stopped = True
            delay_s = -self._balance_s / self._cpus
        else:
            self.resume_process()
            delay_s = self._slice_s
        self._timer = self._loop.call_later(delay_s, self._update_balance)


def _get_cpu_clock_id(pid: int) -> int:
    clock_id = ctypes.c_int()
    if error_number := _libc.clock_getcpuclockid(pid, ctypes.byref(clock_id)):
        raise OSError(error_number, os.strerror(error_number))
    return clock_id.value
