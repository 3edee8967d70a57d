"""Changes of a history that break one promise each. The checker must reject every one."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from tests.audit.checker import find_violations


class Change(NamedTuple):
    kind: str
    """The last event of this kind is changed."""
    get_fields: Callable[[dict], dict]
    expected_text: str
    """A violation must contain this."""


def change_last_loss(event: dict) -> dict:
    return {"steps": [*event["steps"][:-1], event["steps"][-1] | {"loss": 0.0}]}


CHANGES = {
    "wrong checksum": Change("step", lambda _: {"checksum": "0" * 16}, "P1"),
    "other reference": Change("log", change_last_loss, "P2"),
    "step in no log": Change("step", lambda event: {"step": event["step"] + 1000}, "P3"),
    "lost step": Change("durability", lambda event: {"step": event["reported"] - 1}, "P3"),
    "wrong export": Change("export", lambda _: {"digest": "0"}, "P3"),
    "stale peer": Change("current", lambda event: {"step": event["reported"] - 2}, "P3"),
    "minority commit": Change("minority", lambda event: {"after": event["before"] + 2}, "P4"),
    "exceeded cap": Change("memory", lambda event: {"peak_mib": event["cap_mib"] + 1}, "P5"),
    "false exclusion": Change("status", lambda _: {"excluded_hosts": {"a": ""}}, "healthy"),
    "exception": Change("output", lambda _: {"line": "Traceback"}, "exception"),
    "lost amendment": Change("amendments", lambda _: {"committed": None}, "amendments"),
    "leaked files": Change("files", lambda event: {"count": event["count"] + 1000}, "many files"),
    "unused feature": Change("feature", lambda _: {"count": 0}, "lacks"),
}


def add_descriptor_leak(event: dict) -> dict:
    """Leak one descriptor every ten steps."""
    if event["kind"] != "usage":
        return event
    count = event["usages"]["a"]["descriptor_count"] + event["step"] // 10
    return event | {"usages": event["usages"] | {"a": {"descriptor_count": count}}}


def list_tampered_histories(events: list[dict]) -> Iterator[tuple[str, list[dict], str]]:
    last_indices = {event["kind"]: index for index, event in enumerate(events)}
    for name, change in CHANGES.items():
        if (index := last_indices.get(change.kind)) is not None:
            event = events[index] | change.get_fields(events[index])
            yield name, [*events[:index], event, *events[index + 1 :]], change.expected_text
    if "usage" in last_indices:
        yield "descriptor leak", list(map(add_descriptor_leak, events)), "grew"


def check_tampered_histories(events: list[dict]) -> dict[str, bool]:
    """Return whether the checker rejects each change of `events`, which has no violation."""
    return {
        name: any(expected_text in text for text in find_violations(history))
        for name, history, expected_text in list_tampered_histories(events)
    }
