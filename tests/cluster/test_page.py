"""The built-in page in headless Chromium, served by real nodes."""

import re
import shutil

import pytest
from playwright.async_api import async_playwright, expect

from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster

CHROMIUM_PATH = shutil.which("chromium") or shutil.which("chromium-browser")
TIMEOUT_MS = 120_000
MARKUP = "<img src=x> <b>é歪🙂</b>"

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture
async def page(cluster):
    """Fails the test on a script error or a violation of the content security policy."""
    expect.set_options(timeout=TIMEOUT_MS)
    errors, console_messages = [], []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(
            executable_path=CHROMIUM_PATH,
            args=["--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
        )
        page = await browser.new_page()
        page.set_default_timeout(TIMEOUT_MS)
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: console_messages.append(message.text))
        response = await page.goto(cluster.nodes[0].url)
        policy = response.headers["content-security-policy"]
        assert "default-src 'none'" in policy and "unsafe" not in policy
        yield page
        await browser.close()
    assert errors + [text for text in console_messages if "Content Security Policy" in text] == []


async def sign_in(page, label, key):
    await page.get_by_label(label).fill(key)
    await page.get_by_role("button", name="Sign in").click()


async def send_message(page, message, max_tokens=16):
    await expect(page.get_by_role("button", name="Send")).to_be_visible()
    await page.get_by_label("Max tokens").fill(str(max_tokens))
    await page.get_by_label("Message").fill(message)
    await page.keyboard.press("Enter")


async def test_chat_shows_text_as_text_with_the_sites_that_served_it(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    await send_message(page, MARKUP)
    await expect(page.locator(".usage")).to_be_visible()

    dialogue_id = await page.locator("#dialogue-id").text_content()
    async with cluster.connect() as client:
        (turn,) = (await client.get_dialogue(dialogue_id)).turns
        request = TurnRequest(message=MARKUP, max_tokens=16, seed=turn.seed)
        event = await client.put_turn(dialogue_id, 0, request)
    assert len(event.expert_sites) >= 2  # No site holds a whole layer.
    for selector, expected in {
        ".message": [MARKUP],
        ".message *": [],
        ".reply": [event.reply],
        ".home .badge": [event.home],
        ".expert-sites .badge": list(event.expert_sites),
    }.items():
        assert await page.locator(selector).all_text_contents() == expected

    await page.reload()
    await send_message(page, "second")
    await expect(page.locator(".usage")).to_be_visible()
    await expect(page.locator(".message")).to_have_text([MARKUP, "second"])
    await page.get_by_role("button", name="Sign out").click()
    await expect(page.get_by_label("API key")).to_be_visible()
    assert await page.evaluate("sessionStorage.length") == 0


async def test_chat_keeps_the_message_after_a_refusal_or_a_conflict(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    await send_message(page, "mine", max_tokens=32_768)
    await expect(page.locator("#chat-error")).to_contain_text("context limit")
    await expect(page.get_by_label("Message")).to_have_value("mine")

    dialogue_id = await page.locator("#dialogue-id").text_content()
    async with cluster.connect() as client:
        await client.put_turn(dialogue_id, 0, TurnRequest(message="other", max_tokens=4))
    await send_message(page, "mine")
    await expect(page.locator(".message")).to_have_text(["other"])
    await page.get_by_role("button", name="Send").click()
    await expect(page.locator(".usage")).to_be_visible()
    await expect(page.locator(".message")).to_have_text(["other", "mine"])


async def test_chat_retries_until_it_is_stopped_or_its_node_is_back(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    cluster.kill("edge-1")
    await send_message(page, "hello")
    await expect(page.locator(".details")).to_contain_text("Retrying")
    await page.get_by_role("button", name="Stop").click()
    await expect(page.locator(".turn")).to_have_count(0)
    await page.get_by_role("button", name="Send").click()
    await cluster.restart("edge-1")
    await expect(page.locator(".saved-on .badge")).to_have_count(2)


async def test_cluster_view_needs_the_admin_key_and_follows_a_site_loss(cluster, page):
    await page.get_by_role("link", name="Cluster").click()
    await sign_in(page, "Admin key", cluster.api_key)
    await expect(page.locator("#key-error")).to_contain_text("not an admin key")
    await expect(page.locator("#nodes tr")).to_have_count(0)

    await sign_in(page, "Admin key", cluster.admin_key)
    await expect(page.locator("#nodes .badge")).to_have_text(["ready"] * 3)
    async with cluster.connect() as client:
        await client.put_turn("load", 0, TurnRequest(message="hello", max_tokens=4))
    await expect(page.locator("#heat-caption")).to_have_text(re.compile(r"^[1-9][\d,]* calls"))
    await expect(page.locator("#totals")).to_contain_text(re.compile(r"of [1-9]\d* in 60 s"))
    await page.locator("#heat-map").hover(position={"x": 8, "y": 8})
    await expect(page.locator("#heat-detail")).to_contain_text("Layer 0, expert 0")

    cluster.kill("edge-3")
    await expect(page.locator("#nodes .badge").last).to_have_text("unreachable")
    await cluster.restart("edge-3")
    await expect(page.locator("#nodes .badge")).to_have_text(["ready"] * 3)
