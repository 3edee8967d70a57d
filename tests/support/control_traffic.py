"""Counts the bytes that simulated members' messages without a payload would have on real links."""

from collections import defaultdict
from functools import partial

from burstmesh.mesh.messages import REPEATED_FIELDS, MeshMessage
from burstmesh.net.frames import HEADER, FieldHistory, WireProtocol
from burstmesh.testbed.simulator.network import SimulatedLink

PROTOCOL = WireProtocol("mesh", MeshMessage, repeated_fields=REPEATED_FIELDS)


class ControlTraffic:
    """It also checks that each message is restored. Create it before any link."""

    def __init__(self, monkeypatch):
        self.messages = []
        """The sender, recipient, type and size of each."""
        senders, recipients = (defaultdict(partial(FieldHistory, REPEATED_FIELDS)) for _ in "ab")
        send = SimulatedLink.send

        def count_and_send(link, message, payload=None, *arguments, **options):
            if not payload:
                head = PROTOCOL.encode_head(message, 0, senders[link])
                assert PROTOCOL.decode_message(head[HEADER.size :], recipients[link]) == message
                ends = link.host.identity.name, link.remote.name
                self.messages.append((*ends, type(message), len(head)))
            send(link, message, payload, *arguments, **options)

        monkeypatch.setattr(SimulatedLink, "send", count_and_send)

    def get_max_sizes(self, excluded_name):
        """Return them by type, without the links of member `excluded_name`."""
        sizes = defaultdict(list)
        for *ends, message_type, byte_count in self.messages:
            if excluded_name not in ends:
                sizes[message_type].append(byte_count)
        return {message_type: max(values) for message_type, values in sizes.items()}
