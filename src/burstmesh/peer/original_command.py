"""The command that started a peer, which an upgraded process executes again to go back."""

import os
from typing import NamedTuple, NoReturn

import msgspec

_DESCRIPTOR_VARIABLE = "BURSTMESH_ORIGINAL_COMMAND_DESCRIPTOR"


class Command(NamedTuple):
    arguments: list[bytes]
    environment: dict[bytes, bytes]

    def execute(self, original: "Command | None" = None) -> NoReturn:
        """Replace this process, and pass `original` on. A descriptor keeps its secrets unlisted."""
        environment = dict(self.environment)
        if original:
            descriptor = os.memfd_create("burstmesh-command", 0)
            os.write(descriptor, msgspec.msgpack.encode(original))
            environment[_DESCRIPTOR_VARIABLE.encode()] = b"%d" % descriptor
        os.execve(self.arguments[0], self.arguments, environment)


def create_command(*arguments: str) -> Command:
    """Return `arguments` with this process's environment."""
    return Command(list(map(os.fsencode, arguments)), dict(os.environb))


def take_original_command() -> Command | None:
    """Return the command that this process replaced, unless a wrapper closed its descriptor."""
    try:
        descriptor = int(os.environ.pop(_DESCRIPTOR_VARIABLE))
        content = os.pread(descriptor, os.fstat(descriptor).st_size, 0)
        command = msgspec.msgpack.decode(content, type=Command)
    except (KeyError, OSError, ValueError):
        return None
    os.close(descriptor)
    return command
