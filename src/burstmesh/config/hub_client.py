"""The settings of huggingface-hub's HTTP client that burstmesh overrides."""

from typing import Any

MAX_METADATA_TIMEOUT_S = 86_400
"""Mirrors advise an HF_HUB_ETAG_TIMEOUT of decades, which overflows the timeout of `epoll`."""


def configure_hub_client() -> None:
    """Call this before a request, in the same thread."""
    from huggingface_hub import __version__, constants, get_session

    constants.HF_HUB_ETAG_TIMEOUT = min(constants.HF_HUB_ETAG_TIMEOUT, MAX_METADATA_TIMEOUT_S)
    if __version__.startswith("0."):  # Transformers 4 needs it.
        _disable_netrc(get_session())


def _disable_netrc(session: Any) -> None:
    """`requests` applies the login in .netrc if `session` has no `auth`, and after a redirect."""

    def apply_url_login(request: Any) -> Any:
        request.prepare_auth(None)
        return request

    def remove_foreign_credential(request: Any, response: Any) -> None:
        if session.should_strip_auth(response.request.url, request.url):
            request.headers.pop("Authorization", None)

    session.auth = session.auth or apply_url_login
    session.rebuild_auth = remove_foreign_credential
