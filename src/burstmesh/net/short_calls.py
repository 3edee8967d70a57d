"""Socket and TLS calls that never block, and that keep the GIL.

The standard library releases it for each message and for each TLS record of 16 KiB. Beside busy job
threads, getting it back takes far longer than the call (journal/gil-convoy.md).
"""

import _ssl
import ctypes
import os
import socket
import ssl
import sys
from ctypes import c_char, c_int, c_size_t, c_ssize_t, c_void_p
from typing import Any

import numpy as np

from burstmesh.runtime import Buffer

NEWEST_TESTED_PYTHON = (3, 14)
"""`find_openssl_handle` depends on the layout of a private CPython object."""

_libc = ctypes.PyDLL(None, use_errno=True)
for _function in (_libc.recv, _libc.send):
    _function.argtypes, _function.restype = (c_int, c_void_p, c_size_t, c_int), c_ssize_t


def receive_bytes(connection: socket.socket, buffer: memoryview) -> int:
    """Like `recv_into`, for a `buffer` that is not empty."""
    address = ctypes.byref(c_char.from_buffer(buffer))
    return _check_count(_libc.recv(connection.fileno(), address, len(buffer), socket.MSG_DONTWAIT))


def send_bytes(connection: socket.socket, data: Buffer) -> int:
    flags = socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL
    return _check_count(_libc.send(connection.fileno(), _get_address(data), len(data), flags))


def _get_address(data: Buffer) -> bytes | int:
    """`ctypes` takes no read-only view."""
    return data if isinstance(data, bytes) else np.frombuffer(data, np.uint8).ctypes.data


def _check_count(count: int) -> int:
    if count < 0:
        raise OSError(error_number := ctypes.get_errno(), os.strerror(error_number))
    return count


def _load_openssl() -> ctypes.PyDLL | None:
    """Return the OpenSSL that `ssl` uses, unless it is linked statically or untested."""
    if sys.version_info[:2] > NEWEST_TESTED_PYTHON:
        return None
    try:
        library = ctypes.PyDLL(_ssl.__file__)
        library.SSL_read.argtypes = (c_void_p, c_void_p, c_int)
        library.SSL_write.argtypes = (c_void_p, c_void_p, c_int)
        library.SSL_get_error.argtypes = (c_void_p, c_int)
        return library if library.OpenSSL_version_num() == ssl.OPENSSL_VERSION_NUMBER else None
    except (AttributeError, OSError):
        return None


_openssl: Any = _load_openssl()


def find_openssl_handle(session: ssl.SSLObject) -> int | None:
    """Return the `SSL *` of `session`, if CPython's object has its known fields around that."""
    wrapper = getattr(session, "_sslobj", None)
    fields = c_void_p * 3
    if not _openssl or type(wrapper).__basicsize__ < object.__basicsize__ + ctypes.sizeof(fields):
        return None
    plain_socket, handle, context = fields.from_address(id(wrapper) + object.__basicsize__)
    return handle if plain_socket is None and context == id(session.context) else None


class RecordCipher:
    """Calls OpenSSL for an established `session`. Without a handle, or on an error, `ssl` does."""

    def __init__(self, session: ssl.SSLObject) -> None:
        self._session: Any = session
        self._handle = find_openssl_handle(session)

    def decrypt_record(self, buffer: memoryview) -> int:
        """Like `SSLObject.read`, for a `buffer` that is not empty."""
        if self._handle:
            address = ctypes.byref(c_char.from_buffer(buffer))
            if (count := _openssl.SSL_read(self._handle, address, len(buffer))) > 0:
                return int(count)
            if _openssl.SSL_get_error(self._handle, count) == ssl.SSL_ERROR_WANT_READ:
                raise ssl.SSLWantReadError
        return int(self._session.read(len(buffer), buffer))

    def encrypt_records(self, data: Buffer) -> None:
        """Write all of `data`, even if the session's mode allows partial writes."""
        handle = self._handle
        count = max(0, _openssl.SSL_write(handle, _get_address(data), len(data))) if handle else 0
        if count < len(data):
            write_all(self._session, memoryview(data)[count:])


def write_all(session: ssl.SSLObject, data: Buffer) -> None:
    """Like `SSLObject.write`, which need not take all of `data`."""
    while data:
        data = memoryview(data)[session.write(data) :]
