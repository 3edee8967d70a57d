"""hivemind's collaborative optimizer. Run as a module, it is the loopback bootstrap peer."""

import signal
import sys
import time
from pathlib import Path

import hivemind
from hivemind.compression import Float16Compression, NoCompression

from benchmarks.baselines.replica import Replica
from benchmarks.baselines.settings import Settings, append_event

BOOTSTRAP_FILE = "bootstrap-address"


def start_dht(initial_peers: list[str]) -> hivemind.DHT:
    return hivemind.DHT(
        initial_peers=initial_peers,
        host_maddrs=["/ip4/127.0.0.1/tcp/0"],
        nat_port_map=False,
        auto_nat=False,
        use_relay=False,
        startup_timeout=120,
        start=True,
    )


def train_replica(settings: Settings) -> None:
    address_path = Path(settings.directory, BOOTSTRAP_FILE)
    while not address_path.exists():
        time.sleep(0.1)
    dht = start_dht([address_path.read_text()])
    replica = Replica(settings)
    replica.accumulate_gradients(replica.model)
    sequences = settings.replica_count * replica.sequence_count
    compression = (Float16Compression if settings.tuning.compress else NoCompression)()
    optimizer = hivemind.Optimizer(
        dht=dht,
        run_id="box",
        params=replica.model.parameters(),
        optimizer=lambda parameters: type(replica.optimizer)(parameters, lr=3e-4, fused=True),
        batch_size_per_step=replica.sequence_count,
        target_batch_size=sequences,
        matchmaking_time=3.0,
        averaging_timeout=settings.tuning.timeout_s,
        delay_optimizer_step=True,
        delay_grad_averaging=True,
        offload_optimizer=True,
        average_state_every=20,
        grad_compression=compression,
        state_averaging_compression=compression,
    )
    if optimizer.tracker.global_epoch > 0:
        optimizer.load_state_from_peers()
    append_event(settings, "ready")
    while True:
        epoch, epoch_sequences = (
            optimizer.local_epoch,
            optimizer.grad_averager.local_samples_accumulated,
        )
        optimizer.zero_grad()
        loss = replica.accumulate_gradients(replica.model)
        optimizer.step()
        if optimizer.local_epoch == epoch + 1:
            own_sequences = epoch_sequences + replica.sequence_count
            append_event(settings, "step", step=epoch + 1, sequences=own_sequences, loss=loss)


if __name__ == "__main__":
    temporary_path = Path(sys.argv[1], f"{BOOTSTRAP_FILE}.tmp")
    bootstrap_dht = start_dht([])
    temporary_path.write_text(str(bootstrap_dht.get_visible_maddrs()[0]))
    temporary_path.replace(temporary_path.with_suffix(""))
    signal.pause()
