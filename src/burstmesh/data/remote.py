"""Requests to fsspec backends: retries, rate limits, and range reads of bounded size."""

import re
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC
from email.utils import parsedate_to_datetime
from functools import partial
from http import HTTPStatus
from typing import Any, TypeVar
from urllib.parse import urlsplit

from burstmesh.config.hub_client import configure_hub_client
from burstmesh.config.locations import remove_url_credentials
from burstmesh.errors import UnavailableError

ResultT = TypeVar("ResultT")

_RETRY_DELAYS_S = (0.2, 1.0, 3.0)
_REQUEST_TIMEOUT_S = 10.0
_MIN_REQUEST_BYTES_PER_S = 2**14
_RATE_LIMIT_TIMEOUT_S = 60.0
_MAX_RETRY_AFTER_S = 3600.0
# Object stores answer 403 for an absent object if the client may not list the bucket.
_ABSENT_STATUSES = (HTTPStatus.FORBIDDEN, HTTPStatus.NOT_FOUND, HTTPStatus.GONE)

_EXHAUSTED_QUOTA = re.compile(r";\s*r=0\s*;[^,]*?\bt=(\d+)")
"""An item of the RateLimit header: no request remains for `t` seconds."""

_next_request_times: dict[str, float] = {}
"""By host, the monotonic time at which its last Retry-After expires. All threads share it."""


def open_filesystem(url: str) -> tuple[Any, str]:
    """Return the backend for `url`, and the path in it."""
    import fsspec

    options = {}
    if server := re.search(r"(https?)://[^/]*", url):
        # The HTTP backend's own retries would log the request's headers, and hide a Retry-After.
        options[server[1]] = fsspec.config.conf.get(server[0], {}) | {"retries": 0}
    filesystem, path = fsspec.url_to_fs(url, **options)
    return filesystem, path


def fetch_listing(filesystem: Any, url: str, path: str) -> Any:
    """Return the entries that match the glob pattern `path`. No failed listing is omitted."""
    # The Hub's backend has no such parameter, and always raises.
    options = {} if "hf://" in url else {"on_error": "raise"}
    return fetch_metadata(url, lambda: filesystem.glob(path, detail=True, **options))


def fetch_range(filesystem: Any, url: str, offset: int, length: int) -> bytes:
    """Return up to `length` bytes from `offset`, or raise UnavailableError."""
    return _send_request(url, partial(_read_range, filesystem, url, offset, length))


def fetch_metadata(url: str, request: Callable[[], ResultT]) -> ResultT:
    """Return `request()`. Raise FileNotFoundError only if the server says that `url` is absent."""

    def is_absent(error: Exception) -> bool:
        status, _ = _get_response(error)
        if status:
            return status in _ABSENT_STATUSES and isinstance(error, FileNotFoundError)
        return isinstance(error, FileNotFoundError) and not isinstance(error.__cause__, OSError)

    return _send_request(url, request, is_absent)


def describe_error(error: BaseException) -> str:
    error = _get_cause(error)
    reason = getattr(error, "strerror", None) or f"{type(error).__name__}: {error}"
    return remove_url_credentials(reason.removesuffix(": "))


def _send_request(
    url: str,
    request: Callable[[], ResultT],
    is_final: Callable[[Exception], bool] = lambda error: False,
) -> ResultT:
    if "hf://" in url:
        configure_hub_client()
    host = urlsplit(url).netloc
    delays_s = iter(_RETRY_DELAYS_S)
    deadline = time.monotonic() + _RATE_LIMIT_TIMEOUT_S
    while True:
        while (wait_s := _next_request_times.get(host, 0.0) - time.monotonic()) > 0:
            if time.monotonic() + wait_s > deadline:
                raise UnavailableError(f"{url}: the server's Retry-After expires in {wait_s:.0f} s")
            time.sleep(wait_s)
        try:
            return request()
        except UnavailableError:
            raise
        except Exception as error:  # Each backend has its own exception types.
            if is_final(error):
                raise
            if (retry_after_s := _get_retry_after_s(error)) > 0:
                retry_time = time.monotonic() + min(retry_after_s, _MAX_RETRY_AFTER_S)
                _next_request_times[host] = max(_next_request_times.get(host, 0.0), retry_time)
            elif (delay_s := next(delays_s, None)) is not None:
                time.sleep(delay_s)
            else:
                raise UnavailableError(f"{url}: {describe_error(error)}") from None


def _get_cause(error: BaseException) -> BaseException:
    """The HTTP backend reports every failure of a metadata request as FileNotFoundError."""
    return error.__cause__ if isinstance(error, FileNotFoundError) and error.__cause__ else error


def _get_response(error: BaseException) -> tuple[int | None, Any]:
    """Return the HTTP status and headers in an error of aiohttp or of Hugging Face's client."""
    cause = _get_cause(error)
    response = getattr(cause, "response", cause)
    status = getattr(response, "status", None) or getattr(response, "status_code", None)
    return status, getattr(response, "headers", None) or {}


def _get_retry_after_s(error: BaseException) -> float:
    """Return the delay in the Retry-After header, or else in the RateLimit header, or else 0."""
    headers = _get_response(error)[1]
    value = headers.get("Retry-After", "")
    with suppress(ValueError, OverflowError):
        if value.isdigit():
            return float(value)
        server_time = _parse_http_date(headers["Date"]) if "Date" in headers else time.time()
        return _parse_http_date(value) - server_time
    return max(map(float, _EXHAUSTED_QUOTA.findall(headers.get("RateLimit", ""))), default=0.0)


def _parse_http_date(text: str) -> float:
    """The asctime form has no time zone, and is in UTC (RFC 9110, section 5.6.7)."""
    date = parsedate_to_datetime(text)
    return date.replace(tzinfo=date.tzinfo or UTC).timestamp()


def _read_range(filesystem: Any, url: str, offset: int, length: int) -> bytes:
    from fsspec import AbstractFileSystem
    from fsspec.asyn import AsyncFileSystem
    from fsspec.implementations.http import HTTPFileSystem

    from burstmesh.data.hub_backend import create_hub_backend

    # By keyword: the second positional parameter of cat_file in s3fs is version_id.
    options: dict[str, Any] = {"start": offset, "end": offset + length}
    request_url = url
    if url.startswith("hf://"):
        # The Hub's own client reads a response of any size into memory.
        filesystem, request_url = create_hub_backend(filesystem), filesystem.url(url)
    if isinstance(filesystem, HTTPFileSystem):
        options["raise_for_status"] = partial(_check_range_response, url, offset, length)
    if isinstance(filesystem, AsyncFileSystem):
        # The timeouts and retries of s3fs and aiohttp take many minutes to report an outage.
        options["timeout"] = _REQUEST_TIMEOUT_S + length / _MIN_REQUEST_BYTES_PER_S
    elif type(filesystem).cat_file is AbstractFileSystem.cat_file:
        options["cache_type"] = "none"  # It opens a buffered file, which would read 5 MiB ahead.
    return bytes(filesystem.cat_file(request_url, **options))


async def _check_range_response(url: str, offset: int, length: int, response: Any) -> None:
    """Reject an aiohttp response by its headers, before its body is read."""
    response.raise_for_status()
    if response.status == HTTPStatus.PARTIAL_CONTENT:
        expected_range = f"bytes {offset}-{offset + length - 1}/"
        is_valid = response.headers.get("Content-Range", "").startswith(expected_range)
    else:
        is_valid = offset == 0 and response.content_length == length
    if not is_valid:
        response.close()
        raise UnavailableError(
            f"{url}: the server ignores the Range header: asked for {length} bytes at offset "
            f"{offset}, it answered with status {response.status} and Content-Length "
            f"{response.content_length}; use a server with range requests, or a local copy"
        )
