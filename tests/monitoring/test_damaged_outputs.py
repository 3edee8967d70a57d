"""No reader, client or full disk on a peer's diagnostic outputs stops it or falsifies them."""

import contextlib
import logging
import os
import socket
import struct
import subprocess
import sys
from unittest.mock import Mock
from urllib.parse import urlsplit

import msgspec
import pytest

from burstmesh.cli.log_handler import NonBlockingHandler
from burstmesh.monitoring.metrics_server import serve_metrics
from burstmesh.monitoring.step_metrics import PHASE_NAMES, StepMetrics, read_step_metrics
from burstmesh.monitoring.step_recorder import StepRecorder
from tests.support.runs import run_cli, write_run

WRITE_TO_FULL_DISK = """
import resource, signal, sys
from pathlib import Path
from tests.monitoring.test_damaged_outputs import create_metrics, create_recorder
signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
recorder = create_recorder(directory := Path(sys.argv[1]))
recorder.write_step(create_metrics(1))
(path,) = directory.glob("tensorboard/*")
(directory / "metrics.jsonl").unlink()
(directory / "metrics.jsonl").symlink_to("/dev/null")
resource.setrlimit(resource.RLIMIT_FSIZE, (limit := path.stat().st_size + 20, -1))
recorder.write_step(create_metrics(2))
assert path.stat().st_size == limit
resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1))
recorder.write_step(create_metrics(3))
"""


def create_metrics(step):
    numbers = ("committed_at", "loss", "gradient_norm", "learning_rate", "duration_s")
    counts = ("tokens", "shard_count", "worker_count")
    return StepMetrics(
        step=step,
        checksum=str(step),
        held_out_loss=None,
        phase_seconds=dict.fromkeys(PHASE_NAMES, 0.2),
        **dict.fromkeys(numbers, 1.0),
        **dict.fromkeys(counts, 1),
    )


def create_recorder(directory):
    return StepRecorder(Mock(submit=lambda lane, function, finish: function()), directory)


@pytest.mark.parametrize(("header_count", "expected_status"), [(5, b"200"), (20, b"431")])
def test_size_of_a_metrics_request_is_limited(tmp_path, header_count, expected_status):
    with (
        serve_metrics(tmp_path, "127.0.0.1:0") as url,
        socket.create_connection(("127.0.0.1", urlsplit(url).port)) as connection,
    ):
        header = b"Content-Type: " + b"x" * 1000 + b"\r\n"
        connection.sendall(b"GET / HTTP/1.0\r\n" + header * header_count + b"\r\n")
        assert connection.recv(12).split()[1] == expected_status


def test_event_file_has_no_partial_record_after_a_full_disk(tmp_path):
    subprocess.run([sys.executable, "-c", WRITE_TO_FULL_DISK, tmp_path], check=True)
    content, offset, record_count = next(tmp_path.glob("tensorboard/*")).read_bytes(), 0, 0
    while offset < len(content):
        offset += 16 + struct.unpack_from("<Q", content, offset)[0]
        record_count += 1
    assert (offset, record_count) == (len(content), 3)


@pytest.mark.parametrize("damage", [(b"exchange", b"exchangd"), (b'"2"', b'"\xff"')])
def test_damaged_line_of_metrics_is_skipped(tmp_path, damage):
    first, second, third = (msgspec.json.encode(create_metrics(step)) for step in (1, 2, 3))
    (tmp_path / "metrics.jsonl").write_bytes(b"\n".join([first, second.replace(*damage), third]))
    assert [metrics.step for metrics in read_step_metrics(tmp_path)] == [1, 3]


def test_full_pipe_delays_log_lines_and_not_the_process():
    reader, writer = os.pipe2(os.O_CLOEXEC)
    os.set_blocking(reader, False)
    handler, output = NonBlockingHandler(writer), b""
    for index in range(300):
        handler.handle(logging.makeLogRecord({"msg": f"{index:<5000}"}))
    with contextlib.suppress(BlockingIOError):
        while True:
            output += os.read(reader, 1 << 20)
            handler.flush(timeout_s=0)
    os.close(reader)
    os.close(writer)
    *indices, note = output.decode().split("\n")[:-1]
    assert 100 < len(indices) < 300
    assert list(map(int, indices)) == list(range(len(indices)))
    assert note.startswith(f"{300 - len(indices)} log lines were dropped")


def test_unread_terminal_blocks_no_log_line():
    code = (
        "import logging, os; from burstmesh.cli.log_handler import NonBlockingHandler\n"
        "handler = NonBlockingHandler(os.openpty()[1])\n"
        "for _ in range(2000): handler.handle(logging.makeLogRecord({'msg': 'x' * 1000}))"
    )
    subprocess.run([sys.executable, "-c", code], check=True, timeout=120)


def test_closed_standard_descriptors_are_not_reused():
    code = (
        "import atexit, os, sys; from burstmesh.cli.main import main; os.close(0); os.close(1); "
        "sys.argv[1:] = ['--version']; atexit.register(lambda: os._exit(min(os.dup(2), 3))); main()"
    )
    assert subprocess.run([sys.executable, "-c", code]).returncode == 3


def test_file_name_that_is_not_utf8_is_named(tmp_path):
    path = write_run(tmp_path)
    (tmp_path / "corpus/train-1.bin").rename(tmp_path / os.fsdecode(b"corpus/train-jos\xe9.bin"))
    arguments = ["init", path, "--dir", tmp_path / "mesh", "--peer", "a=127.0.0.1:1"]
    assert r"train-jos\xe9.bin" in run_cli(*arguments, expected_status=2).stderr
