"""The OpenSSL behind `ssl`, for the kernels in sockets.h.

`ssl` releases the GIL for each TLS record of 16 KiB, and getting it back takes far longer than the
record does (journal/peer-data-path.md). No library offers a call for many records, so this uses a
private pointer. Where that is out of reach, as with a statically linked OpenSSL, `ssl` does the
work, as in every handshake: refusing such a Python would be worse than half the rate.
"""

import _ssl
import ctypes
import ssl
import sys
from ctypes import c_char_p, c_int, c_long, c_ulong, c_void_p
from typing import Any

NEWEST_TESTED_PYTHON = (3, 15)
"""`find_handle` depends on the layout of a private CPython object."""
FUNCTION_NAMES = """SSL_read SSL_write SSL_want SSL_get_rbio SSL_get_wbio BIO_read BIO_write
    BIO_ctrl ERR_get_error ERR_clear_error"""
_SSL_CTRL_CLEAR_MODE, _SSL_MODE_RELEASE_BUFFERS = 78, 0x10


def _load_library() -> tuple[Any, bytes]:
    """Return it and its functions' addresses, unless it is linked statically or untested."""
    if sys.version_info[:2] > NEWEST_TESTED_PYTHON:
        return None, b""
    try:
        library = ctypes.PyDLL(_ssl.__file__)
        library.SSL_ctrl.argtypes = (c_void_p, c_int, c_long, c_void_p)
        library.ERR_reason_error_string.argtypes = (c_ulong,)
        library.ERR_reason_error_string.restype = c_char_p
        addresses = b"".join(bytes(library[name]) for name in FUNCTION_NAMES.split())
        if library.OpenSSL_version_num() == ssl.OPENSSL_VERSION_NUMBER:
            return library, addresses
    except (AttributeError, OSError):
        pass
    return None, b""


_library, FUNCTION_ADDRESSES = _load_library()


def find_handle(session: ssl.SSLObject) -> int:
    """Return the `SSL *` of `session`, or 0 unless CPython's object has its known fields there."""
    wrapper = getattr(session, "_sslobj", None)
    fields = c_void_p * 3
    if not _library or type(wrapper).__basicsize__ < object.__basicsize__ + ctypes.sizeof(fields):
        return 0
    plain_socket, handle, context = fields.from_address(id(wrapper) + object.__basicsize__)
    return handle if handle and plain_socket is None and context == id(session.context) else 0


def retain_record_buffers(handle: int) -> None:
    """Keep 34 kB for the session, instead of allocating a buffer for each record."""
    _library.SSL_ctrl(handle, _SSL_CTRL_CLEAR_MODE, _SSL_MODE_RELEASE_BUFFERS, None)


def describe_error(code: int) -> str:
    """Return the reason as `ssl` spells it."""
    reason: bytes = _library.ERR_reason_error_string(code) or b"%x" % code
    return f"[SSL: {reason.decode().upper().replace(' ', '_')}]"
