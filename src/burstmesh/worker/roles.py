"""The values of BURSTMESH_ROLE, with which a pilot specializes its processes."""

import re

from burstmesh.transfer.messages import Stripe

ROLE_VARIABLE = "BURSTMESH_ROLE"
TOTALS_VARIABLE = "BURSTMESH_TOTALS"
"""The location of the segment of totals that the pilot holds for an aggregator."""
AGGREGATOR_ROLE = "aggregator"
REDUCER_ROLE = "reducer"
"""An aggregator whose host has weight caches."""
MAPPING_ROLE = "mapping"
"""A worker whose host has weight caches."""


def format_cache_role(stripe: Stripe) -> str:
    return f"cache-{stripe.index}-of-{stripe.count}"


def parse_cached_stripe(role: str) -> Stripe | None:
    match = re.fullmatch(r"cache-(\d+)-of-(\d+)", role)
    return Stripe(int(match[1]), int(match[2])) if match else None


def computes_shards(role: str) -> bool:
    return role not in (AGGREGATOR_ROLE, REDUCER_ROLE) and not parse_cached_stripe(role)
