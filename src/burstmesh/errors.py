"""Exception types, separated by whose fault they report."""


class InputError(Exception):
    """A user's file, key or value is invalid. Commands print the message and exit with status 2."""


class UnavailableError(InputError):
    """A remote file cannot be read at present. A running peer tries again instead of exiting."""


class DivergenceError(InputError):
    """A step's gradient is not finite, or the loss has risen for good, so the run halts."""


class ProtocolError(Exception):
    """A remote process sent invalid data. Only the link that carried it is closed."""


class InvariantError(Exception):
    """An internal invariant is broken. The process stops instead of risking a wrong result."""


class MiscomputationError(InvariantError):
    """This machine has not reproduced a committed step. Commands exit with status 1."""


def check_invariant(condition: object, message: str) -> None:
    """Raise InvariantError unless `condition` is true. Unlike `assert`, `python -O` keeps it."""
    if not condition:
        raise InvariantError(message)
