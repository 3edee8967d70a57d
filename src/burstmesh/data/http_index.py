"""The entries of an HTTP server's directory index.

fsspec's parser omits names that begin with "http" or contain a quote, and adds sort links.
These rules are frozen: stored runs repeat their listing at each start. New sources may not use it.
"""

import errno
import re
from html.parser import HTMLParser
from typing import Any, NamedTuple
from urllib.parse import unquote, urljoin, urlsplit

from aiohttp import ClientTimeout


class _Page(NamedTuple):
    entries: dict[str, dict[str, Any]]
    is_index: bool


class _LinkParser(HTMLParser):
    def __init__(self) -> None:
        super().__init__()
        self.labels: dict[str, str] = {}
        """The text of each link, by its href."""
        self.visible_texts: list[str] = []
        self.has_password_input = False
        self.has_list_element = False
        self._href: str | None = None
        self._is_in_code = False

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        if tag == "a" and (href := dict(attrs).get("href")):
            self._href, self.labels[href] = href, ""
        if tag == "input" and (dict(attrs).get("type") or "").lower() == "password":
            self.has_password_input = True
        self.has_list_element |= tag in ("pre", "table", "ul")
        self._is_in_code = tag in ("script", "style")

    def handle_endtag(self, tag: str) -> None:
        self._is_in_code = False
        if tag == "a":
            self._href = None

    def handle_data(self, data: str) -> None:
        if self._href:
            self.labels[self._href] += data
        if not self._is_in_code:
            self.visible_texts.append(data)


def decode_path(path: str) -> str:
    """Decode percent-encoding. Bytes that are not UTF-8 decode as in a local file name."""
    return unquote(path, errors="surrogateescape")


async def fetch_index(filesystem: Any, url: str, timeout_s: float) -> dict[str, dict[str, Any]]:
    """Return the fsspec entries beneath the directory `url`, by decoded relative path."""
    page, is_complete = await _request_index(filesystem, url, timeout_s)
    if not is_complete and page != (await _request_index(filesystem, url, timeout_s))[0]:
        raise OSError(errno.EPROTO, "the directory index is cut off: two requests list other files")
    if not page.is_index:
        raise FileNotFoundError(
            f"{url} is a page that is not a directory index, such as a login page; "
            "configure credentials for it, or use patterns that do not enter that directory"
        )
    return page.entries


async def _request_index(filesystem: Any, url: str, timeout_s: float) -> tuple[_Page, bool]:
    """Also return whether the response proves that it is complete.

    Without a length or chunks, a connection that breaks looks like the end of the page.
    """
    options = filesystem.kwargs | {"timeout": create_idle_timeout(timeout_s)}
    filesystem._set_request_auth(url, options)
    session = await filesystem.set_session()
    async with session.get(filesystem.encode_url(url), **options) as response:
        filesystem._raise_not_found_for_status(response, url)
        if "Content-Type" in response.headers and "html" not in response.content_type:
            raise FileNotFoundError(f"{url} is {response.content_type}, not a directory index")
        page = await response.text(errors="replace")
        is_chunked = "chunked" in response.headers.get("Transfer-Encoding", "").lower()
        is_complete = is_chunked or response.content_length is not None or "</html>" in page.lower()
        return _parse_index(page, url, str(response.url.with_query(None))), is_complete


def create_idle_timeout(timeout_s: float) -> ClientTimeout:
    """Bound each wait for the server, but not the duration of a response that makes progress."""
    return ClientTimeout(sock_connect=timeout_s, sock_read=timeout_s)


def _parse_index(page: str, url: str, redirected_url: str) -> _Page:
    parser = _LinkParser()
    parser.feed(page)
    parser.close()
    directory_url, base_url = (item.rstrip("/") + "/" for item in (url, redirected_url))
    entries: dict[str, dict[str, Any]] = {}
    for href, label in parser.labels.items():
        target = urljoin(base_url, _encode_delimiters(href, label.strip(), base_url))
        path = _get_relative_path(target, base_url) or _get_relative_path(target, directory_url)
        if name := decode_path(path).strip("/"):
            # Some servers mark a directory only in the link's text.
            is_directory = path.endswith("/") or label.strip().endswith("/")
            if is_directory or name not in entries:
                entry_type = "directory" if is_directory else "file"
                entries[name] = {"name": directory_url + path, "size": None, "type": entry_type}
    return _Page(entries, _is_index(parser, directory_url, base_url, has_entries=bool(entries)))


def _encode_delimiters(href: str, label: str, base_url: str) -> str:
    """Encode "#" and "?" where `href` repeats the decoded directory path, or `label` as a name."""
    table = str.maketrans({"#": "%23", "?": "%3F"})
    if href.startswith(directory_path := decode_path(urlsplit(base_url).path)):
        href = directory_path.translate(table) + href.removeprefix(directory_path)
    if label.strip("#?") and href.endswith(f"/{label}"):
        href = href.removesuffix(label) + label.translate(table)
    return href


def _is_index(parser: _LinkParser, directory_url: str, base_url: str, has_entries: bool) -> bool:
    """Return whether the page has a feature of an index, or two if it also has a password input.

    A login or error page can have status 200, and would otherwise list as an empty directory.
    """
    name = re.escape(decode_path(urlsplit(directory_url).path.rstrip("/").rpartition("/")[2]))
    path_pattern = rf"/{name}(?![\w-])|(?<![\w-]){name}/"
    texts = [*parser.visible_texts, "".join(parser.visible_texts)]
    # Any page may link to the server's root.
    parent_urls = {urljoin(directory_url, "..")} - {urljoin(directory_url, "/")}
    features = (
        has_entries,
        any(re.search(path_pattern, text) for text in texts),
        any(
            href in ("..", "../") or urljoin(base_url, href) in parent_urls
            for href in parser.labels
        ),
        parser.has_list_element and not texts[-1].strip(),  # An empty index of Go's file server.
    )
    return sum(features) >= (2 if parser.has_password_input else 1)


def _get_relative_path(url: str, directory_url: str) -> str:
    """Return the encoded path of `url` beneath `directory_url`, or "" if it is elsewhere."""
    target, directory = urlsplit(url), urlsplit(directory_url)
    parent_segments = decode_path(directory.path).split("/")[:-1]
    segments, depth = target.path.split("/"), len(parent_segments)
    is_beneath = list(map(decode_path, segments[:depth])) == parent_segments
    return "/".join(segments[depth:]) if is_beneath and target.netloc == directory.netloc else ""
