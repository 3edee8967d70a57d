"""fsspec's HTTP backend for the files of the Hugging Face Hub."""

from functools import cache
from typing import Any

from aiohttp import ClientHandlerType, ClientRequest, ClientResponse
from fsspec.implementations.http import HTTPFileSystem
from yarl import URL

from burstmesh.data.http_proxy import create_session


class _HubFileSystem(HTTPFileSystem):  # type: ignore[misc]
    protocol = ()
    """fsspec applies the user's settings of each protocol here. Those of https hold secrets."""


@cache
def create_hub_backend(hub: Any) -> Any:
    """Return an HTTP backend with the token of the HfFileSystem `hub`, and no other credential."""
    from huggingface_hub.utils import build_hf_headers  # type: ignore[attr-defined]

    headers = build_hf_headers(token=hub.token)
    authorization, hub_origin = headers.pop("authorization", None), URL(hub.endpoint).origin()

    async def set_authorization(request: ClientRequest, send: ClientHandlerType) -> ClientResponse:
        if authorization and request.url.origin() == hub_origin:
            request.headers["Authorization"] = authorization
        return await send(request)

    client_options = {
        "middlewares": (set_authorization,),
        "requote_redirect_url": False,  # The Hub redirects to signed URLs.
    }
    return _HubFileSystem(
        headers=headers,
        client_kwargs=client_options,
        get_client=create_session,
        retries=0,
        skip_instance_cache=True,
    )
