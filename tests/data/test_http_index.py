"""A served directory gives the files of the local one, in the same order."""

import html
from functools import partial
from urllib.parse import quote

import numpy as np
import pytest
from aiohttp import web

from burstmesh.data import manifest, remote
from burstmesh.data.corpus import open_corpus
from burstmesh.data.files import list_files
from burstmesh.data.formats import list_token_files
from burstmesh.errors import InputError
from tests.support.http_server import serve_directory
from tests.support.runs import create_run, generate_tokens

NAMES = [
    "Alice's",
    "a&b",
    "a b",
    "a%20b",
    "https_en",
    "httparchive/a",
    "sub dir/č",
    "z",
    "čeština",
    ".a",
    ".cache/a",
    "sub dir/.b",
]
OTHER_LINKS = ["?C=N;O=D", "../", "/", "#top", "https://httpd.example/", "mailto:a@lab.example"]


def write_files(directory, names):
    for seed, name in enumerate(names):
        (path := directory / f"tokens/{name}.npy").parent.mkdir(parents=True, exist_ok=True)
        np.save(path, generate_tokens(500, 101, seed))


def use_apache_index(server, root, other_links=OTHER_LINKS):
    async def send_index(request):
        if not (directory := root / request.path[1:]).is_dir():
            return None
        if not request.path.endswith("/"):
            raise web.HTTPMovedPermanently(request.raw_path + "/")
        links = [quote(path.name, safe="'&") + "/" * path.is_dir() for path in directory.iterdir()]
        hrefs = (html.escape(link, quote=False) for link in [*other_links, *links])
        page = "".join(f'<a href="{href}">link</a>' for href in hrefs)
        return web.Response(text=page, content_type="text/html")

    server.intercept = send_index


def read_matches(pattern, **options):
    return [file.read_range(0, file.size) for file in list_files([pattern], **options)]


@pytest.mark.parametrize("is_apache", [True, False])
@pytest.mark.parametrize(
    "pattern", ["*", "**", "**/*.npy", "*/*", "č*", "a *", "sub dir/*", ".*", "**/.*", ".*/**"]
)
def test_served_directory_equals_the_local_one(tmp_path, is_apache, pattern):
    write_files(tmp_path, NAMES)
    with serve_directory(tmp_path) as server:
        if is_apache:
            use_apache_index(server, tmp_path)
        for expands_directories in (False, True):
            read = partial(read_matches, expands_directories=expands_directories)
            assert read(f"{server.url}/tokens/{pattern}") == read(f"{tmp_path}/tokens/{pattern}")


def test_pattern_may_be_percent_encoded(tmp_path):
    write_files(tmp_path, NAMES)
    with serve_directory(tmp_path) as server:
        expected = read_matches(f"{tmp_path}/tokens/sub dir/č*")
        assert read_matches(f"{server.url}/tokens/sub%20dir/%C4%8D*") == expected


@pytest.mark.parametrize(
    "names", [["a", "https_en", "z"], ["z", "č"], ["z/a", "č/a"], [".cache/a", "a", "b"]]
)
def test_manifest_of_the_legacy_listing_keeps_its_files(tmp_path, monkeypatch, names):
    write_files(tmp_path, names)
    local_run = create_run(tmp_path, data={"files": ["tokens/**/*.npy"], "dtype": None})
    local_tokens = open_corpus(local_run, tmp_path / "local.bin").streams[0].read_tokens(0, 1000)
    stored_names = [name for name in sorted(names, key=quote) if not name.startswith("http")]
    expected = np.concatenate([np.load(tmp_path / f"tokens/{name}.npy") for name in stored_names])
    with serve_directory(tmp_path) as server:
        use_apache_index(server, tmp_path, other_links=["../"])
        run = create_run(tmp_path, data={"files": [f"{server.url}/tokens/**/*.npy"], "dtype": None})
        with monkeypatch.context() as patch:
            patch.setattr(manifest, "list_token_files", partial(list_token_files, is_legacy=True))
            manifest.build_manifest(run, tmp_path / "legacy.bin")
        stream = open_corpus(run, tmp_path / "legacy.bin").streams[0]
        np.testing.assert_array_equal(stream.read_tokens(0, stream.token_count), expected)
        with pytest.raises(InputError, match="needs the directory index"):
            open_corpus(run, tmp_path / "legacy.bin", is_new_run=True)
        stream = open_corpus(run, tmp_path / "local.bin").streams[0]
        np.testing.assert_array_equal(stream.read_tokens(0, 1000), local_tokens)


@pytest.mark.parametrize("truncated_request", [0, 1])
def test_index_without_a_length_is_not_cut_off_silently(tmp_path, monkeypatch, truncated_request):
    monkeypatch.setattr(remote, "_RETRY_DELAYS_S", (0,))
    write_files(tmp_path, "ab")
    links, responses = [b'<a href="a.npy">a</a>', b'<a href="b.npy">b</a>'], []

    async def send_index(request):
        if request.path.rstrip("/") != "/tokens":
            return None
        responses.append(links[:1] if len(responses) == truncated_request else links)
        header = b"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\n"
        request.transport.write(b"".join([header, *responses[-1]]))
        request.transport.close()
        return web.Response()

    with serve_directory(tmp_path) as server:
        server.intercept = send_index
        files = list_files([f"{server.url}/tokens/*.npy"])
    assert links[:1] in responses
    assert [file.name for file in files] == ["a.npy", "b.npy"]


LOGIN_FORM = '<title>Sign in</title><form><input name="key" type="password"></form>'


def use_subdirectory_page(server, page, is_redirect=False):
    """Answer requests for the directory `tokens/en` with `page`, and return their list."""
    page_requests, send_other = [], server.intercept

    async def send_page(request):
        if request.path.rstrip("/") not in ("/tokens/en", "/login"):
            return send_other and await send_other(request)
        if is_redirect and request.path != "/login":
            raise web.HTTPFound("/login?next=/tokens/en/")
        page_requests.append(request.path)
        return web.Response(text=page, content_type="text/html")

    server.intercept = send_page
    return page_requests


@pytest.mark.parametrize("is_redirect", [False, True])
@pytest.mark.parametrize(
    "page",
    [
        LOGIN_FORM,
        LOGIN_FORM + '<a href="reset.html">Reset the password</a>',
        LOGIN_FORM + "Sign in to read /tokens/en/",
        '<a href="https://sso.example/">Enter a token</a> <a href="/">Home</a> <a href="/english">',
        '<script>signIn("/tokens/en/")</script><div id="root"></div>',
        "<h1>Down for maintenance</h1>",
        "",
    ],
)
def test_page_that_is_no_index_is_not_an_empty_directory(tmp_path, page, is_redirect):
    write_files(tmp_path, ["de/a", "en/a"])
    with serve_directory(tmp_path) as server:
        use_subdirectory_page(server, page, is_redirect)
        with pytest.raises(InputError, match=r"tokens/en is a page that is not a directory index"):
            list_files([f"{server.url}/tokens/**/*.npy"])


@pytest.mark.parametrize("is_redirect", [False, True])
def test_page_that_lists_as_empty_shortens_no_corpus(tmp_path, is_redirect):
    write_files(tmp_path, ["de/a", "en/a"])
    with serve_directory(tmp_path) as server:
        run = create_run(tmp_path, data={"files": [f"{server.url}/tokens/**/*.npy"], "dtype": None})
        open_corpus(run, tmp_path / "stored.bin")
        page = '<a href="https://sso.example/">Sign in to read /tokens/en/</a>'
        page_requests = use_subdirectory_page(server, page, is_redirect)
        with pytest.raises(InputError, match="needs the directory index"):
            open_corpus(run, tmp_path / "new.bin", is_new_run=True)
        with pytest.raises(InputError, match=r"a\.npy is missing"):
            open_corpus(run, tmp_path / "stored.bin")
    assert page_requests


@pytest.mark.parametrize(
    "page",
    [
        "<title>Index of /tokens/en</title>",
        "<title>Directory listing for /tokens/en/</title><ul></ul>",
        '<h1><a href="/">/</a><a href="">en</a>/</h1>',
        '<a href="../">../</a>',
        '<a href="/tokens/">Parent Directory</a>',
        "<!doctype html>\n<pre>\n</pre>\n",
        LOGIN_FORM + '<h1>Index of /tokens/en/</h1><a href="notes.txt">notes.txt</a>',
    ],
)
def test_index_without_matches_is_accepted(tmp_path, page):
    write_files(tmp_path, ["de/a", "en/a"])
    with serve_directory(tmp_path) as server:
        page_requests = use_subdirectory_page(server, page)
        files = list_files([f"{server.url}/tokens/**/*.npy"])
    assert page_requests
    assert [file.location for file in files] == [f"{server.url}/tokens/de/a.npy"]


def test_manifest_of_the_legacy_listing_opens_beside_a_page_that_is_no_index(tmp_path):
    write_files(tmp_path, ["de/a"])
    (tmp_path / "tokens/en").mkdir()
    with serve_directory(tmp_path) as server:
        use_apache_index(server, tmp_path, other_links=["../"])
        run = create_run(tmp_path, data={"files": [f"{server.url}/tokens/**/*.npy"], "dtype": None})
        expected_digest = open_corpus(run, tmp_path / "manifest.bin").digest
        page_requests = use_subdirectory_page(server, LOGIN_FORM)
        assert open_corpus(run, tmp_path / "manifest.bin").digest == expected_digest
    assert page_requests


@pytest.mark.parametrize("server_name", ["serve-index", "serve", "rclone"])
@pytest.mark.parametrize("pattern", ["**", "**/*.npy", "*/*"])
def test_index_variants_give_the_local_files(tmp_path, server_name, pattern):
    """serve-index marks no directory, serve encodes no href, and rclone redirects no directory."""

    def format_link(path):
        suffix = "/" * (path.is_dir() and server_name != "serve-index")
        href = f"/{path.relative_to(tmp_path)}{suffix}"
        return (
            f'<a href="{href if server_name == "serve" else quote(href)}">{path.name}{suffix}</a>'
        )

    async def send_index(request):
        if not (directory := tmp_path / request.path[1:]).is_dir():
            return None
        if not request.path.endswith("/"):
            if server_name == "rclone":
                raise web.HTTPNotFound
            raise web.HTTPMovedPermanently(request.raw_path + "/")
        links = ['<a href="#">#</a>', *map(format_link, directory.iterdir())]
        return web.Response(text="".join(links), content_type="text/html")

    write_files(tmp_path, ["a", "en/C#", "en/why?", "en/v1.0/b", "F#/c", "sub dir/č"])
    with serve_directory(tmp_path) as server:
        server.intercept = send_index
        expected = read_matches(f"{tmp_path}/tokens/{pattern}")
        assert read_matches(f"{server.url}/tokens/{pattern}") == expected
