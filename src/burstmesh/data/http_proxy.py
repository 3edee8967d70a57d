"""The proxy variables, as curl reads them. aiohttp's `trust_env` ignores several spellings."""

import errno
import ipaddress
import logging
from contextlib import suppress
from functools import cache
from typing import Any
from urllib.request import getproxies_environment, proxy_bypass_environment  # type: ignore

from aiohttp import ClientHandlerType, ClientRequest, ClientResponse, ClientSession
from yarl import URL

_DEFAULT_PROXY_PORT = 1080

logger = logging.getLogger(__name__)


async def create_session(**options: Any) -> ClientSession:
    """This is the `get_client` of fsspec's HTTP backend."""
    middlewares = (*options.pop("middlewares", ()), _apply_proxy)
    return ClientSession(middlewares=middlewares, **options)


async def _apply_proxy(request: ClientRequest, send: ClientHandlerType) -> ClientResponse:
    """It also receives each redirect. A proxy in fsspec's settings takes precedence."""
    if not request.proxy and (proxy := find_proxy(request.url)):
        request.update_proxy(proxy, None, None)
    return await send(request)


def find_proxy(url: URL) -> URL | None:
    proxies = getproxies_environment()
    name = url.scheme if url.scheme in proxies else "all"
    if not (value := proxies.get(name)) or _is_excluded(url, proxies.get("no", "")):
        return None
    if name == "all" and value.lower().startswith("socks"):  # Desktops set it for all programs.
        _warn_of_socks_proxy()
        return None
    with suppress(ValueError):
        proxy = URL(value if "://" in value else f"http://{value}")
        if proxy.scheme == "https" or (proxy.scheme == "http" and proxy.explicit_port):
            return proxy
        if proxy.scheme == "http":
            return proxy.with_port(_DEFAULT_PROXY_PORT)
    # The value may hold a password.
    raise OSError(
        errno.EINVAL,
        f"{name}_proxy: expected [http[s]://][USER:PASSWORD@]HOST[:PORT]; correct it, or add "
        f"{url.host} to no_proxy",
    )


@cache
def _warn_of_socks_proxy() -> None:
    logger.warning("all_proxy is ignored, since SOCKS is not supported; set http(s)_proxy")


def _is_excluded(url: URL, exclusions: str) -> bool:
    items = exclusions.replace(",", " ").split()
    for item in items:
        with suppress(ValueError):
            if ipaddress.ip_address(url.host or "") in ipaddress.ip_network(item, strict=False):
                return True
    return bool(proxy_bypass_environment(f"{url.host}:{url.port}", {"no": ",".join(items)}))
