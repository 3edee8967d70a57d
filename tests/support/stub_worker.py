"""A program with a worker's output protocol. The worker id selects its behaviour."""

import fcntl
import hashlib
import os
import threading
import time

STEP_SECONDS = 0.05


def hash_until(cpu_seconds):
    while time.process_time() < cpu_seconds:
        hashlib.sha256(bytes(1 << 18))  # Releases the GIL.


def wait_for_supervisor():
    """Return once the supervisor's event loop has run several times, and so its due timers.

    A supervisor that the machine has paused can neither set a CPU quota nor collect its debt.
    """
    for _ in range(4):
        os.write(1, bytes(fcntl.fcntl(1, fcntl.F_GETPIPE_SZ)))


worker_id = os.environ["BURSTMESH_WORKER_ID"]
print("ready", flush=True)
if worker_id.startswith("allocate"):
    blocks = [b"x" * 2**20 for _ in range(int(worker_id.split("-")[1]))]
elif worker_id == "raise":
    raise ValueError(f"{os.environ['OMP_NUM_THREADS']} thread")
elif worker_id.startswith("threads"):
    threading.stack_size(1 << 18)
    threads = [threading.Thread(target=hash_until, args=(0.3,)) for _ in range(4)]
    wait_for_supervisor()
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    wait_for_supervisor()
elif worker_id.startswith("first-step"):
    print("step 1", flush=True)
    time.sleep(1000)
elif worker_id == "spin":
    wait_for_supervisor()
    while time.process_time() < 0.3:
        pass
    wait_for_supervisor()
else:
    while True:
        print(f"step {int(time.monotonic() / STEP_SECONDS)}", flush=True)
        time.sleep(STEP_SECONDS - time.monotonic() % STEP_SECONDS)
