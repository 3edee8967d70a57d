"""The settings of huggingface-hub's HTTP client that burstmesh overrides."""

from typing import Any

MAX_METADATA_TIMEOUT_S = 86_400
"""Mirrors advise an HF_HUB_ETAG_TIMEOUT of decades, which overflows the timeout of `poll`."""


def configure_hub_client() -> None:
    """Call this before a request, in the same thread.

    huggingface-hub 0.x, which transformers 4 needs, has one `requests` session for each thread.
    It replaces the token with the login in .netrc if it has no `auth`, and after every redirect.
    """
    from huggingface_hub import constants, get_session

    def remove_foreign_token(request: Any, response: Any) -> None:
        if session.should_strip_auth(response.request.url, request.url):
            request.headers.pop("Authorization", None)

    constants.HF_HUB_ETAG_TIMEOUT = min(constants.HF_HUB_ETAG_TIMEOUT, MAX_METADATA_TIMEOUT_S)
    session: Any = get_session()
    session.auth = session.auth or (lambda request: request)
    session.rebuild_auth = remove_foreign_token
