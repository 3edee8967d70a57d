"""Lets root's commands use the /dev/shm files of the user who owns a peer's directory.

That directory's peer may run as its owner or as root, so a command uses the files of both.
"""

import contextlib
import logging
import os
import pwd
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

from burstmesh.errors import InputError

_ResultT = TypeVar("_ResultT")
_UNPRIVILEGED_GROUP_ID = 65534

logger = logging.getLogger(__name__)


def find_other_owner(peer_directory: Path) -> int | None:
    """Return the user id of the directory's owner, if this process is root and the owner is not."""
    with contextlib.suppress(OSError):
        if os.geteuid() == 0:
            return peer_directory.stat().st_uid or None
    return None


def call_for_users(function: Callable[[], _ResultT], owner_id: int | None) -> list[_ResultT]:
    """Call `function` as this user, and again with only the permissions of `owner_id`, if given.

    The effective ids change in every thread, so a running peer gives no `owner_id`.
    """
    results = [function()]
    if owner_id is not None:
        try:
            with _switch_user(owner_id):
                results.append(function())
        except (InputError, OSError) as error:
            logger.warning("cannot use the /dev/shm files of user id %d: %s", owner_id, error)
    return results


@contextlib.contextmanager
def _switch_user(user_id: int) -> Iterator[None]:
    group_id, group_ids = _UNPRIVILEGED_GROUP_ID, os.getgroups()
    with contextlib.suppress(KeyError):
        group_id = pwd.getpwuid(user_id).pw_gid
    changes: list[tuple[Callable[..., None], object, object]] = [
        (os.setgroups, [], group_ids),
        (os.setegid, group_id, os.getegid()),
        (os.seteuid, user_id, os.geteuid()),
    ]
    with contextlib.ExitStack() as cleanups:
        for set_value, value, previous_value in changes:
            set_value(value)
            cleanups.callback(set_value, previous_value)
        yield
