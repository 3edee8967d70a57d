"""Sends SIGTERM or SIGINT to `local` and to `peer` at random moments, start-up included.

Usage: python -m tests.soak.signals DIRECTORY [TRIALS]
"""

import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from burstmesh.storage.reader import read_steps
from tests.support.meshes import wait_until, write_reference
from tests.support.runs import CLI_COMMAND, run_cli, write_run


def wait_for_handlers(pid: int) -> None:
    """Until the command's own code runs, SIGINT is Python's matter, or is ignored."""

    def is_sigterm_caught() -> bool:
        mask = Path(f"/proc/{pid}/status").read_text().split("SigCgt:")[1].split()[0]
        return bool(int(mask, 16) >> (signal.SIGTERM - 1) & 1)

    wait_until(is_sigterm_caught)


def main() -> None:
    directory, trial_count = Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 100
    run_path = write_run(directory, steps=10**6)
    mesh = directory / "mesh"
    local = ["local", run_path, "--dir", mesh, "--peers", "1", "--faults", "none"]
    run_cli(*local, "--until-step", 1)
    generator, durations_s = random.Random(1), []
    for _ in range(trial_count):
        arguments = generator.choice([local, ["peer", mesh / "peer-0"]])
        number = generator.choice([signal.SIGTERM, signal.SIGINT])
        process = subprocess.Popen(
            [*CLI_COMMAND, *arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            start_new_session=True,
        )
        wait_for_handlers(process.pid)
        time.sleep(delay_s := 2 * generator.random() ** 2)
        signalled_at = time.monotonic()
        for _ in range(generator.choice([1, 1, 2])):  # Users press Ctrl-C twice.
            os.killpg(process.pid, number)
            time.sleep(0.01)
        # End of file also shows that the supervisor of a peer has ended.
        try:
            output = process.communicate(timeout=30)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            output = process.communicate()[0][:4000]
        durations_s.append(time.monotonic() - signalled_at)
        context = (
            f"{arguments[0]}, {number.name} at {delay_s:.2f} s: {process.returncode}\n{output}"
        )
        assert process.returncode in (0, 130, -number) and "Traceback" not in output, context
    assert "Traceback" not in (mesh / "peer-0" / "peer.log").read_text()
    last_step = len(read_steps(mesh / "peer-0")) + 1
    run_cli(*local, "--until-step", last_step)
    run_cli("verify", mesh / "peer-0", write_reference(run_path, "--until-step", last_step))
    print(json.dumps({"trials": trial_count, "steps": last_step, "slowest_s": max(durations_s)}))


if __name__ == "__main__":
    main()
