"""Decides how the client reaches each site: whom it trusts, and whether it goes through the environment's proxy.

A site on this machine is never called through a proxy, which would get its token and could not reach it.
"""

import ssl
from collections.abc import Sequence
from contextlib import suppress
from ipaddress import ip_address
from os import PathLike
from urllib.request import getproxies, proxy_bypass

import httpx

from overfly.model.calls.endpoints import trust_in
from overfly.model.errors import InputError


def http_client(urls: Sequence[str], ca: str | PathLike[str] | None, timeout_s: float) -> httpx.Client:
    """Raise `InputError` for a setting that one of these URLs needs and that cannot be used."""
    trust, mounts = _trust(urls, ca), {}
    for text in urls:
        with suppress(httpx.InvalidURL, UnicodeError):  # A call says what is wrong with it.
            if proxy := _proxy_for(url := httpx.URL(text)):
                mounts[f"{url.scheme}://{url.netloc.decode()}"] = _through(*proxy, trust)
    return httpx.Client(timeout=timeout_s, verify=trust, mounts=mounts, trust_env=False)


def _trust(urls: Sequence[str], ca: str | PathLike[str] | None) -> ssl.SSLContext:
    try:
        if ca:
            return trust_in(ca)
        is_needed = any(url.startswith("https://") for url in urls)
        return httpx.create_ssl_context() if is_needed else ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    except (OSError, ValueError) as error:
        place, fix = (ca, "copy the fleet's ca.pem there") if ca else ("SSL_CERT_FILE", "correct or unset it")
        raise InputError(f"{place}: {getattr(error, 'strerror', error)}; {fix}") from None


def _proxy_for(url: httpx.URL) -> tuple[str, str] | None:
    """Return the variable that names a proxy for `url`, and that proxy."""
    proxies = getproxies()
    if _is_this_machine(url.host) or proxy_bypass(url.netloc.decode()) or proxy_bypass(url.host):
        return None
    return next(((f"{it.upper()}_PROXY", proxies[it]) for it in (url.scheme, "all") if it in proxies), None)


def _is_this_machine(host: str) -> bool:
    try:
        address = ip_address(host)
    except ValueError:
        return host.rstrip(".").rpartition(".")[2] == "localhost"
    return (getattr(address, "ipv4_mapped", None) or address).is_loopback or address.is_unspecified


def _through(variable: str, proxy: str, trust: ssl.SSLContext) -> httpx.HTTPTransport:
    try:
        return httpx.HTTPTransport(verify=trust, proxy=proxy if "://" in proxy else f"http://{proxy}")
    except (
        httpx.InvalidURL,
        ValueError,
        ImportError,
    ):  # The value is not shown, since it may have a password.
        raise InputError(
            f"{variable}: must be the URL of an HTTP proxy; correct it, or add the control sites to NO_PROXY"
        ) from None
