"""Opens the console in headless Chromium."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from playwright.sync_api import Page, expect, sync_playwright

from tests.cluster.fleets import PATIENCE_WALL_S

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")
_SOFTWARE_WEBGL = ["--enable-unsafe-swiftshader"]


@contextmanager
def page_at(url: str, patience_wall_s: float = PATIENCE_WALL_S / 4) -> Iterator[Page]:
    """The page must raise no error, keep to its security policy, and ask no other site."""
    if CHROMIUM is None:
        pytest.skip("Chromium is not installed")
    expect.set_options(timeout=1000 * patience_wall_s)
    errors, asked = [], []
    with sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=CHROMIUM, args=_SOFTWARE_WEBGL)
        page = browser.new_page(ignore_https_errors=True)  # A test's fleet has an authority of its own.
        page.set_default_timeout(1000 * patience_wall_s)
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda said: "Security Policy" in said.text and errors.append(said.text))
        page.on("request", lambda request: asked.append(request.url.removeprefix("blob:")))
        page.goto(url)
        yield page
    assert errors == []
    assert all(it.startswith(url) for it in asked)


def sign_in(page: Page, token: str) -> None:
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Open the console").click()
