"""The members of a mesh."""

from burstmesh.config.run import Section


class Member(Section, frozen=True, kw_only=True):
    name: str
    address: str | None = None
    """The advertised HOST:PORT, or None for a peer that can only dial out."""
    certificate: str
    """The member's self-signed certificate in PEM form."""
