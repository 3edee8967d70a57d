"""Small labs under one disturbance each. Goodput should reach 0.9 of what the capacity allows."""

import argparse
import sys
from functools import partial

from benchmarks.cliffs import churn, links, shards, slow_labs
from benchmarks.harness.report import Report, create_parser, run_scenario
from burstmesh.data.parallel import get_core_count
from burstmesh.errors import InputError

CASES = {
    "slow-peer": slow_labs.measure_slow_peer,
    "slow-link": slow_labs.measure_slow_link,
    "slow-hosts": slow_labs.measure_slow_hosts,
    "fluctuating-hosts": slow_labs.measure_fluctuating_hosts,
    "pool-resize": churn.measure_pool_resize,
    "host-churn-10": partial(churn.measure_host_churn, lifetime_steps=10),
    "host-churn-3": partial(churn.measure_host_churn, lifetime_steps=3),
    "short-lived-1.5": partial(churn.measure_short_lived_workers, lifetime_shards=1.5),
    "short-lived-1": partial(churn.measure_short_lived_workers, lifetime_shards=1),
    "nat": links.measure_nat,
    "symmetric-nats": links.measure_symmetric_nats,
    "slow-uplinks": links.measure_slow_uplinks,
    "loss-0.1": partial(links.measure_lossy_wan, loss_fraction=0.001),
    "loss-0.1-cubic": partial(
        links.measure_lossy_wan, loss_fraction=0.001, congestion_control="cubic"
    ),
    "loss-1": partial(links.measure_lossy_wan, loss_fraction=0.01),
    "unequal-masks": shards.measure_unequal_masks,
    "long-documents": shards.measure_long_documents,
}
TARGET_FRACTION = 0.9
MIN_CORE_COUNT = 4
"""With fewer, the machine limits the control, and a disturbance seems to cost little."""


def measure_cases(arguments: argparse.Namespace, report: Report) -> None:
    if (core_count := get_core_count()) < MIN_CORE_COUNT:
        raise InputError(
            f"the cases need {MIN_CORE_COUNT} cores, and this process has {core_count}"
        )
    for name in arguments.parts:
        outcome = CASES[name](arguments)
        report.add_part(name, outcome._asdict())
        report.add_target(f"{name} / ideal", outcome.share / outcome.ideal, TARGET_FRACTION)


if __name__ == "__main__":
    parser = create_parser(__doc__, steps=1)
    parser.add_argument("--parts", nargs="+", choices=CASES, default=list(CASES), help="to run")
    parser.add_argument("--python", default=sys.executable, help="of the peers and the pilots")
    run_scenario("cliffs", parser, measure_cases)
