"""Requests to fsspec backends: retries, rate limits, and range reads of bounded size."""

import errno
import logging
import re
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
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

REQUEST_CONCURRENCY = 32
_RETRY_DELAYS_S = (0.2, 1.0, 3.0)
_REQUEST_TIMEOUT_S = 10.0
_METADATA_TIMEOUT_S = 15.0
_MIN_REQUEST_BYTES_PER_S = 2**14
_RATE_LIMIT_TIMEOUT_S = 330.0
"""The Hub counts requests in windows of 300 s."""
_URGENT_RATE_LIMIT_TIMEOUT_S = 60.0
_MIN_LOGGED_WAIT_S = 10.0
_MAX_RETRY_AFTER_S = 3600.0
# Object stores answer 403 for an absent object if the client may not list the bucket.
_ABSENT_STATUSES = (HTTPStatus.FORBIDDEN, HTTPStatus.NOT_FOUND, HTTPStatus.GONE)
_ABSENT_NAME = "burstmesh-absent-file"

_EXHAUSTED_QUOTA = re.compile(r";\s*r=0\s*;[^,]*?\bt=(\d+)")
"""An item of the RateLimit header: no request remains for `t` seconds."""

_next_request_times: dict[str, float] = {}
"""By host, the monotonic time at which its last Retry-After expires. All threads share it."""
_HUB_CACHE_LOCK = threading.RLock()
_hub_redirects: dict[str, Any] = {}
"""By hf URL, the signed URL of its content. Requests to that do not count against the quota."""

logger = logging.getLogger(__name__)


def open_filesystem(url: str) -> tuple[Any, str]:
    """Return the backend for `url`, and the path in it."""
    import fsspec

    from burstmesh.data.http_proxy import create_session

    options = {}
    if server := re.search(r"(https?)://[^/]*", url):
        # The HTTP backend's own retries would log the request's headers, and hide a Retry-After.
        options[server[1]] = fsspec.config.conf.get(server[0], {}) | {
            "retries": 0,
            "get_client": create_session,
        }
    filesystem, path = fsspec.url_to_fs(url, **options)
    return filesystem, path


def clear_redirects() -> None:
    """A signed URL names one version of a file, which a new listing may not describe."""
    _hub_redirects.clear()


def is_http_backend(filesystem: Any) -> bool:
    from fsspec.implementations.http import HTTPFileSystem

    return isinstance(filesystem, HTTPFileSystem)


@contextmanager
def guard_listing_cache(filesystem: Any) -> Iterator[None]:
    """Enclose a call that reads or writes the cached listings of `filesystem`.

    huggingface-hub 0 and 1 cache a listing page by page. Another thread, or the retry of a failed
    call, would take the first pages for the whole directory.
    """
    if filesystem.protocol != "hf":
        yield
        return
    with _HUB_CACHE_LOCK:
        try:
            yield
        except FileNotFoundError:
            raise
        except Exception:
            filesystem.invalidate_cache()
            raise


def fetch_range(
    filesystem: Any,
    url: str,
    offset: int,
    length: int,
    file_size: int | None = None,
    is_urgent: bool = False,
) -> bytes:
    """Return exactly `length` bytes from `offset`, or raise UnavailableError.

    With `file_size`, an HTTP response that states another total size is a failure.
    """
    request = partial(_read_range, filesystem, url, offset, length, file_size)
    if signed_url := _hub_redirects.get(url):
        with suppress(Exception):  # It may have expired. The Hub then signs another.
            return request(signed_url)
        _hub_redirects.pop(url, None)
    return _send_request(url, request, is_urgent=is_urgent)


def fetch_entry(filesystem: Any, url: str, is_refresh: bool = False) -> dict[str, Any]:
    """Return the metadata of `url`. With `is_refresh`, it is not taken from a cached listing."""
    return fetch_metadata(url, partial(_read_entry, filesystem, url, is_refresh))


def fetch_sibling_entry(filesystem: Any, url: str, readable_url: str) -> dict[str, Any]:
    """Like `fetch_entry`, for an optional file in the directory of `readable_url`."""

    def read_entry() -> dict[str, Any]:
        try:
            return _read_entry(filesystem, url)
        except FileNotFoundError as error:
            # prepare.json and tokenizer.json only describe the tokens, and a copy may lack them.
            if _get_response(error)[0] != HTTPStatus.FORBIDDEN or url.endswith(".json"):
                raise
            # That status means absence only on a server that gives it for an absent name.
            absent_url = f"{url.rpartition('/')[0]}/{_ABSENT_NAME}"
            if _is_forbidden(filesystem, absent_url) and not _is_forbidden(
                filesystem, readable_url
            ):
                raise
            raise PermissionError(describe_error(error)) from None
        except PermissionError:
            # S3 denies access to an absent key if the credentials may not list its directory.
            try:
                with guard_listing_cache(filesystem):
                    filesystem.ls(url.rpartition("/")[0])
            except PermissionError:
                _read_entry(filesystem, readable_url, is_refresh=True)  # They may have expired.
                raise FileNotFoundError(url) from None
            raise

    return fetch_metadata(url, read_entry)


def is_access_denied(filesystem: Any, url: str) -> bool:
    """Such a response does not show whether `url` exists."""
    return fetch_metadata(url, partial(_is_forbidden, filesystem, url))


def _is_forbidden(filesystem: Any, url: str) -> bool:
    try:
        _read_entry(filesystem, url, is_refresh=True)
    except FileNotFoundError as error:
        return _get_response(error)[0] == HTTPStatus.FORBIDDEN
    except PermissionError:
        return True
    return False


def fetch_metadata(url: str, request: Callable[[], ResultT]) -> ResultT:
    """Return `request()`. Raise FileNotFoundError only if the server says that `url` is absent."""

    def is_absent(error: Exception) -> bool:
        from aiohttp import ClientError

        status, _ = _get_response(error)
        if status:
            return status in _ABSENT_STATUSES and isinstance(error, FileNotFoundError)
        has_failed = isinstance(error.__cause__, OSError | ClientError)
        return isinstance(error, FileNotFoundError) and not has_failed

    return _send_request(url, request, is_absent)


def describe_error(error: BaseException) -> str:
    error = _get_cause(error)
    reason = getattr(error, "strerror", None) or f"{type(error).__name__}: {error}"
    return remove_url_credentials(reason.removesuffix(": "))


def _send_request(
    url: str,
    request: Callable[[], ResultT],
    is_final: Callable[[Exception], bool] = lambda error: False,
    is_urgent: bool = False,
) -> ResultT:
    if "hf://" in url:
        configure_hub_client()
    host = urlsplit(url).netloc
    delays_s = iter(_RETRY_DELAYS_S)
    timeout_s = _URGENT_RATE_LIMIT_TIMEOUT_S if is_urgent else _RATE_LIMIT_TIMEOUT_S
    deadline = time.monotonic() + timeout_s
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
                is_first = _next_request_times.get(host, 0.0) < time.monotonic()
                if is_first and _MIN_LOGGED_WAIT_S <= retry_after_s < timeout_s:
                    logger.warning("%s: waiting %.0f s for the rate limit", url, retry_after_s)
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


def _read_entry(filesystem: Any, url: str, is_refresh: bool = False) -> dict[str, Any]:
    from fsspec.asyn import AsyncFileSystem, sync

    if is_http_backend(filesystem):
        from burstmesh.data.http_index import create_idle_timeout

        # A separate timeout for each request lets a GET follow a HEAD that has no answer.
        request = partial(filesystem._info, url, timeout=create_idle_timeout(_METADATA_TIMEOUT_S))
        entry = dict(sync(filesystem.loop, request, auto_decompress=not _is_compressed_file(url)))
        if entry["size"] is None and _is_compressed_file(url):
            entry["size"] = sync(filesystem.loop, _fetch_encoded_size, filesystem, url)
        elif entry["size"] == 0:  # fsspec takes it from HEAD, and from any successful status.
            entry["size"] = sync(filesystem.loop, _fetch_response_size, filesystem, url)
        return entry
    options: dict[str, Any] = {}
    if is_refresh and url.startswith("hf://"):
        try:
            # One POST request. Otherwise each file would cost a listing of its whole directory.
            return dict(filesystem.info(url, refresh=True, expand_info=True))
        except Exception as error:
            # A mirror may serve only GET and HEAD, and answer a POST with any status.
            if _get_response(error)[0] in (None, HTTPStatus.TOO_MANY_REQUESTS):
                raise
        options["expand_info"] = False  # The default of huggingface-hub 0.30 is True.
    if isinstance(filesystem, AsyncFileSystem):
        options["timeout"] = 2 * _METADATA_TIMEOUT_S
    with guard_listing_cache(filesystem):
        if is_refresh:
            filesystem.invalidate_cache(url)
        return dict(filesystem.info(url, **options))


def _is_compressed_file(url: str) -> bool:
    """A server can describe such a file's stored bytes with a `Content-Encoding`."""
    return urlsplit(url).path.lower().endswith((".gz", ".zst", ".zstd"))


async def _fetch_encoded_size(filesystem: Any, url: str) -> int | None:
    """fsspec omits the size of a response with a Content-Encoding, to which ranges refer."""
    async with await _send_get(filesystem, url, {"Range": "bytes=0-0"}) as response:
        response.raise_for_status()
        total = response.headers.get("Content-Range", "").partition("/")[2]
        return int(total) if total.isdecimal() else None


async def _fetch_response_size(filesystem: Any, url: str) -> int | None:
    async with await _send_get(filesystem, url, {}) as response:
        if response.status != HTTPStatus.OK:
            raise OSError(errno.EPROTO, f"the server answered with status {response.status}")
        size: int | None = response.content_length
        return 0 if size is None and not await response.content.read(1) else size


async def _send_get(filesystem: Any, url: str, headers: dict[str, str]) -> Any:
    """Return the aiohttp response, whose body is not read yet."""
    from burstmesh.data.http_index import create_idle_timeout

    options = filesystem.kwargs | {"timeout": create_idle_timeout(_METADATA_TIMEOUT_S)}
    filesystem._set_request_auth(url, options)
    options["headers"] = options.get("headers", {}) | {"Accept-Encoding": "identity"} | headers
    session = await filesystem.set_session()
    return await session.get(filesystem.encode_url(url), auto_decompress=False, **options)


def _read_range(
    filesystem: Any,
    url: str,
    offset: int,
    length: int,
    file_size: int | None,
    signed_url: Any = None,
) -> bytes:
    from fsspec import AbstractFileSystem
    from fsspec.asyn import AsyncFileSystem

    from burstmesh.data.hub_backend import create_hub_backend

    async def check_response(response: Any) -> None:
        await _check_range_response(offset, length, file_size, response)
        if url.startswith("hf://") and response.url != filesystem.encode_url(request_url):
            _hub_redirects[url] = response.url

    # By keyword: the second positional parameter of cat_file in s3fs is version_id.
    options: dict[str, Any] = {"start": offset, "end": offset + length}
    request_url = url
    if url.startswith("hf://"):
        # The Hub's own client reads a response of any size into memory.
        filesystem, request_url = create_hub_backend(filesystem), signed_url or filesystem.url(url)
    if is_http_backend(filesystem):
        options["raise_for_status"] = check_response
        # A server that compresses a response ignores the range, or applies it to the encoding.
        options["headers"] = filesystem.kwargs.get("headers", {}) | {"Accept-Encoding": "identity"}
        options["auto_decompress"] = not _is_compressed_file(url)
    if isinstance(filesystem, AsyncFileSystem):
        # The timeouts and retries of s3fs and aiohttp take many minutes to report an outage.
        options["timeout"] = _REQUEST_TIMEOUT_S + length / _MIN_REQUEST_BYTES_PER_S
    elif type(filesystem).cat_file is AbstractFileSystem.cat_file:
        options["cache_type"] = "none"  # It opens a buffered file, which would read 5 MiB ahead.
    content = bytes(filesystem.cat_file(request_url, **options))
    if len(content) != length:
        cause = "is truncated" if len(content) < length else "is served without range support"
        amounts = f"got {len(content)} of {length} bytes at offset {offset}"
        raise OSError(errno.EPROTO, f"the file {cause}: {amounts}")
    return content


async def _check_range_response(
    offset: int, length: int, file_size: int | None, response: Any
) -> None:
    """Reject an aiohttp response by its headers, before its body is read."""
    response.raise_for_status()
    byte_range, _, total = response.headers.get("Content-Range", "").partition("/")
    if response.status == HTTPStatus.PARTIAL_CONTENT:
        is_valid = byte_range == f"bytes {offset}-{offset + length - 1}"
    else:
        is_valid = offset == 0 and response.content_length == length
    if file_size is not None and total.isdecimal() and int(total) != file_size:
        reason = f"the file has changed: it has {total} bytes, but was listed with {file_size}"
    elif not is_valid:
        reason = (
            f"the server ignores the Range header: asked for {length} bytes at offset "
            f"{offset}, it answered with status {response.status} and Content-Length "
            f"{response.content_length}; use a server with range requests, or a local copy"
        )
    else:
        return
    response.close()
    raise OSError(errno.EPROTO, reason)
