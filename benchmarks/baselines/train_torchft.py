"""torchft's fault-tolerant data parallelism, with one process in each replica group."""

from datetime import timedelta

import torch
import torchft

from benchmarks.baselines.replica import Replica
from benchmarks.baselines.settings import LIGHTHOUSE_ADDRESS, Settings, append_event


def train_replica(settings: Settings) -> None:
    replica = Replica(settings)
    timeout = timedelta(seconds=settings.tuning.timeout_s)
    # Compiling before joining keeps a restarted replica from stalling the others.
    replica.accumulate_gradients(replica.model)
    store = torch.distributed.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
    manager = torchft.Manager(
        pg=torchft.ProcessGroupGloo(timeout=timeout),
        load_state_dict=replica.load_state,
        state_dict=replica.get_state,
        min_replica_size=1,
        timeout=timeout,
        quorum_timeout=timedelta(minutes=5),
        rank=0,
        world_size=1,
        store_addr="127.0.0.1",
        store_port=store.port,
        lighthouse_addr=f"http://{LIGHTHOUSE_ADDRESS}",
        replica_id=str(replica.rank),
        hostname="127.0.0.1",
        init_sync=False,
    )
    parameters = list(replica.model.parameters())
    sizes = [parameter.numel() for parameter in parameters]
    wire_dtype = torch.bfloat16 if settings.tuning.compress else torch.float32
    append_event(settings, "ready")
    while True:
        manager.start_quorum()
        replica.optimizer.zero_grad()
        loss = replica.accumulate_gradients(replica.model)
        # torchft's DDP wrapper waits for each bucket and cannot compress, so one call is faster.
        gradient = torch.cat([parameter.grad.flatten().to(wire_dtype) for parameter in parameters])
        manager.allreduce(gradient).wait()
        if manager.should_commit():
            for parameter, values in zip(parameters, gradient.split(sizes), strict=True):
                parameter.grad.copy_(values.view_as(parameter))
            replica.apply_gradients()
            sequences = manager.num_participants() * replica.sequence_count
            append_event(
                settings, "step", step=manager.current_step(), sequences=sequences, loss=loss
            )
