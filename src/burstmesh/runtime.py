"""The interfaces through which protocol code reaches time, threads and the network.

Protocol code contains no socket, thread or clock. Real processes supply these interfaces from
`burstmesh.net`; the simulator supplies deterministic ones. Every callback runs on the one event
thread, and never inside the call that scheduled it.
"""

from collections.abc import Callable
from typing import Any, Literal, NamedTuple, Protocol, TypeAlias, TypeVar

import msgspec

Buffer: TypeAlias = bytes | bytearray | memoryview
Priority: TypeAlias = tuple[int, ...]
ResultT = TypeVar("ResultT")


class Timer(Protocol):
    def cancel(self) -> None: ...


class Runtime(Protocol):
    def get_time(self) -> float:
        """Return monotonic seconds."""

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> Timer: ...

    def submit(
        self,
        queue: str,
        function: Callable[[], ResultT],
        on_done: Callable[[ResultT], None],
        on_error: Callable[[Exception], None] | None = None,
    ) -> None:
        """Run `function` off the event thread, then pass its result to `on_done`.

        Jobs with the same `queue` name run one at a time, and both they and their callbacks keep
        submission order. An exception goes to `on_error`; without one it stops the process.
        """

    def record_event(self, name: str, step: int, **fields: Any) -> None:
        """Add an instant to the timeline of `step`.

        A `duration_s` field makes it a span that ends now; a `track` field names its row.
        """


Role: TypeAlias = Literal["member", "worker", "relay"]
"""A relay is only ever dialled, and is not authenticated."""


class Identity(NamedTuple):
    """A member's name, or the name in a worker's credential, which several workers may share."""

    role: Role
    name: str


class LinkStatistics(NamedTuple):
    sent_bytes: int
    received_bytes: int
    round_trip_s: float | None
    """The smoothed round-trip time, or None while the link is not open."""
    acknowledged_bytes: int
    """The part of `sent_bytes` that has left the socket buffers and reached the remote host."""
    is_same_host: bool = False
    has_connected: bool = False
    """The remote kernel has accepted this end's dial. The handshake may still be incomplete."""
    relay_name: str | None = None
    """The member's name, or the standalone relay's HOST:PORT, if one forwards the link. Round trips
    and acknowledgements then end at that host."""
    arrived_bytes: int = 0
    """What the kernel has received, or 0 if unknown. A busy process reads that late, in bursts."""
    process_id: bytes = b""
    """Equal for two links that lead to one process, or empty if unknown."""
    is_punched: bool = False
    is_standby: bool = False
    """A newer link has taken over the queue, and delivers what still arrives on this one."""


class Traffic(NamedTuple):
    """The totals of several links."""

    acknowledged_bytes: int = 0
    received_bytes: int = 0
    queued_bytes: int = 0


class Link(Protocol):
    """An authenticated, bidirectional channel to one remote process.

    Messages without a payload never wait behind payloads, so delivery order is not guaranteed.
    Whatever is undelivered when the link closes is lost.
    """

    @property
    def remote(self) -> Identity:
        """The authenticated other end; before `handle_open`, the expected one."""

    @property
    def close_reason(self) -> str | None:
        """Why the link closed or failed to open; None until then."""

    @property
    def queued_bytes(self) -> int:
        """Payload bytes passed to `send` and not yet handed to the kernel."""

    def send(
        self,
        message: msgspec.Struct,
        payload: Buffer | None = None,
        on_sent: Callable[[], None] | None = None,
        priority: Priority = (),
    ) -> None:
        """Queue `message` without blocking. On a closed link this does nothing.

        `payload` is not copied and must not change. `on_sent` runs once the link no longer
        references it, unless the link closes first. Of the waiting payloads, a socket link sends
        the one with the lowest `priority` next.
        """

    def cancel_payloads(self, is_obsolete: Callable[[Priority], bool]) -> list[Priority]:
        """Drop the matching payloads that have not begun, and return their priorities."""

    def get_statistics(self) -> LinkStatistics: ...

    def close(self) -> None:
        """Close the link. Both ends' handlers receive `handle_close` once."""


class LinkHandler(Protocol):
    """Receives the events of links. Raising ProtocolError closes the link concerned."""

    def handle_open(self, link: Link) -> None: ...

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        """Take ownership of `payload`, which is empty if the message had none."""

    def handle_close(self, link: Link) -> None: ...
