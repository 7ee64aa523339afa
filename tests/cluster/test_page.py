"""The built-in page in headless Chromium, served by real nodes."""

import asyncio
import contextlib
import re
import shutil

import pytest
from playwright.async_api import Error as PlaywrightError
from playwright.async_api import async_playwright, expect

from stickymoe.client import create_session
from stickymoe.schema import TurnRequest
from tests.support.cluster import run_cluster
from tests.support.waiting import wait_until

CHROMIUM_PATH = shutil.which("chromium") or shutil.which("chromium-browser")
TIMEOUT_MS = 120_000
PAGE_USER = "stickymoe-page"
MARKUP = "<img src=x> <b>é歪🙂</b>"

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture
def ignored_arguments():
    return []


@pytest.fixture
async def page(cluster, ignored_arguments):
    """Fails the test on a script error or a violation of the content security policy."""
    expect.set_options(timeout=TIMEOUT_MS)
    errors, console_messages = [], []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(
            executable_path=CHROMIUM_PATH,
            ignore_default_args=ignored_arguments,
            args=["--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
        )
        page = await (await browser.new_context()).new_page()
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
    await click_button(page, "Sign in")
    await page.wait_for_selector("#key-form[hidden], #key-error:not(:empty)", state="attached")


async def send_message(page, message, max_tokens=16):
    await expect(page.get_by_role("button", name="Send")).to_be_visible()
    await page.get_by_label("Max tokens").fill(str(max_tokens))
    await page.get_by_label("Message").fill(message)
    await page.keyboard.press("Enter")


async def list_saved_messages(cluster, page):
    async with cluster.connect() as client:
        dialogue = await client.get_dialogue(await page.locator("#dialogue-id").text_content())
    return [turn.message for turn in dialogue.turns]


async def send_without_confirmation(page, message):
    """Return once the turn is saved. The page never receives the response."""
    is_saved = asyncio.Event()

    async def withhold_response(route):
        if is_saved.is_set():
            return await route.continue_()
        assert "event: complete" in await (await route.fetch(timeout=TIMEOUT_MS)).text()
        is_saved.set()

    await page.route("**/turns/*", withhold_response)
    await send_message(page, message)
    await asyncio.wait_for(is_saved.wait(), TIMEOUT_MS / 1000)


async def start_long_reply(page, message):
    """Return once text arrives. `ignore_eos` keeps the reply running."""

    async def mask_end_token(route):
        await route.continue_(post_data=route.request.post_data_json | {"ignore_eos": True})

    await page.route("**/turns/*", mask_end_token)
    await send_message(page, message, max_tokens=20_000)
    await expect(page.locator(".reply")).not_to_be_empty()


async def click_button(page, name):
    await page.get_by_role("button", name=name).click()


async def interrupt_turn(page, action):
    await (page.reload() if action == "reload" else click_button(page, action))
    await expect(page.get_by_role("button", name="Send")).to_be_enabled()


async def test_chat_shows_text_as_text_with_the_sites_that_served_it(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    await send_message(page, MARKUP)
    await expect(page.locator(".usage")).to_be_visible()

    dialogue_id = await page.locator("#dialogue-id").text_content()
    async with cluster.connect() as client:
        (turn,) = (await client.get_dialogue(dialogue_id)).turns
        request = TurnRequest(message=MARKUP, max_tokens=16, seed=turn.seed, user=PAGE_USER)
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
    await click_button(page, "Sign out")
    await expect(page.get_by_label("API key")).to_be_visible()
    assert await page.evaluate("sessionStorage.length") == 0


async def test_chat_shows_the_saved_history_after_a_back_navigation(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    await send_message(page, "first")
    await expect(page.locator(".usage")).to_be_visible()
    async with page.expect_response("**/v1/dialogues/*") as history_response:
        await page.reload()
    await send_message(page, "second")
    await expect(page.locator(".usage")).to_be_visible()
    await page.goto(f"{cluster.nodes[0].url}/health")
    await page.go_back()

    await expect(page.locator(".message").first).to_be_visible()
    assert await page.locator(".message").all_text_contents() == ["first", "second"]
    assert (await history_response.value).headers["cache-control"] == "no-store"


@pytest.mark.parametrize("ignored_arguments", [["--disable-back-forward-cache"]])
async def test_back_navigation_does_not_undo_a_sign_out(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    await send_message(page, "private")
    await expect(page.locator(".usage")).to_be_visible()
    await page.goto(f"{cluster.nodes[0].url}/?second")
    async with page.expect_event("load"):
        await click_button(page, "Sign out")
    await page.evaluate("setTimeout(() => history.back())")

    async with asyncio.timeout(TIMEOUT_MS / 1000):
        while not await is_first_page_signed_out(page):
            await asyncio.sleep(0.1)


async def test_page_that_entered_the_back_forward_cache_keeps_a_newer_draft(cluster, page):
    routes = asyncio.Queue()
    await sign_in(page, "API key", cluster.api_key)
    await page.route("**/turns/*", routes.put)
    await send_message(page, "older")
    route = await asyncio.wait_for(routes.get(), TIMEOUT_MS / 1000)
    await page.evaluate("""() => {
        dispatchEvent(new PageTransitionEvent("pagehide", { persisted: true }));
        sessionStorage.setItem("draft", "newer");
    }""")
    async with page.expect_request_finished(timeout=TIMEOUT_MS):
        await route.fulfill(status=400, json={"error": {"code": "invalid_request", "message": ""}})
    await page.evaluate("new Promise((resolve) => requestIdleCallback(resolve))")

    assert await page.evaluate("sessionStorage.getItem('draft')") == "newer"


async def is_first_page_signed_out(page):
    """Playwright's locators do not follow a document from the back/forward cache."""
    script = """!location.search && document.getElementById("key-form")?.hidden === false
        && !document.body.textContent.includes("private")"""
    with contextlib.suppress(PlaywrightError):  # A navigation destroys the script's context.
        return await page.evaluate(script)
    return False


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
    await click_button(page, "Send")
    await expect(page.locator(".usage")).to_be_visible()
    await expect(page.locator(".message")).to_have_text(["other", "mine"])


async def test_chat_retries_until_it_is_stopped_or_a_node_is_back(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    await page.route("**/health", lambda route: route.abort())
    cluster.kill("edge-1")
    await send_message(page, "hello")
    await expect(page.locator(".details")).to_have_text("Retrying: No node can be reached.")
    await click_button(page, "Stop")
    await expect(page.locator(".turn")).to_have_count(0)
    await click_button(page, "Send")
    await cluster.restart("edge-1")
    await expect(page.locator(".saved-on .badge")).to_have_count(2)


@pytest.mark.parametrize("max_tokens", ["16", "8"])
async def test_message_that_was_saved_despite_stop_is_not_saved_again(cluster, page, max_tokens):
    await sign_in(page, "API key", cluster.api_key)
    await send_without_confirmation(page, "once")
    await interrupt_turn(page, "Stop")
    await page.get_by_label("Max tokens").fill(max_tokens)
    await click_button(page, "Send")
    await expect(page.locator(".details")).to_have_text(["Loaded from the turn log"])
    await expect(page.get_by_label("Message")).to_have_value("")
    await expect(page.locator("#chat-notice")).to_contain_text("already saved")
    assert await list_saved_messages(cluster, page) == ["once"]

    await send_message(page, "once")  # Typing it again is a new turn.
    await expect(page.locator(".usage")).to_be_visible()
    assert await list_saved_messages(cluster, page) == ["once", "once"]


@pytest.mark.parametrize("actions", [["Stop", "Send"], ["Stop", "reload"], ["reload"]], ids=str)
async def test_only_the_draft_remains_once_an_unconfirmed_turn_is_found(cluster, page, actions):
    await sign_in(page, "API key", cluster.api_key)
    await send_without_confirmation(page, "first")
    await page.get_by_label("Message").fill("draft")
    for action in actions:
        await interrupt_turn(page, action)
    await expect(page.locator(".message")).to_have_text(["first"])
    await expect(page.get_by_label("Message")).to_have_value("draft")
    await click_button(page, "Send")
    await expect(page.locator(".usage")).to_be_visible()
    assert await list_saved_messages(cluster, page) == ["first", "draft"]


async def test_edit_of_a_message_that_was_saved_despite_stop_is_kept(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    await send_without_confirmation(page, "first")
    await interrupt_turn(page, "Stop")
    await send_message(page, "first, edited")
    await expect(page.locator("#chat-notice")).to_contain_text("not sent")
    await expect(page.get_by_label("Message")).to_have_value("first, edited")
    assert await list_saved_messages(cluster, page) == ["first"]


@pytest.mark.parametrize("action", ["Stop", "reload", "New dialogue"])
async def test_interrupted_reply_keeps_its_message_and_the_draft(cluster, page, action):
    await sign_in(page, "API key", cluster.api_key)
    await start_long_reply(page, MARKUP)
    await page.get_by_label("Message").fill("draft")
    await interrupt_turn(page, action)
    await expect(page.get_by_label("Message")).to_have_value(f"{MARKUP}\n\ndraft")
    await page.get_by_label("Max tokens").fill("4")
    await click_button(page, "Send")
    await expect(page.locator(".usage")).to_be_visible()
    assert await list_saved_messages(cluster, page) == [f"{MARKUP}\n\ndraft"]
    await page.reload()
    await expect(page.get_by_label("Max tokens")).to_have_value("4")
    await expect(page.get_by_label("Message")).to_have_value("")


async def test_refusal_by_a_proxy_keeps_the_message_and_the_draft(cluster, page):
    async def refuse_request(route):
        await page.get_by_label("Message").fill("draft")
        await route.fulfill(status=413, body="<html>Too large</html>")

    await sign_in(page, "API key", cluster.api_key)
    await page.route("**/turns/*", refuse_request)
    await send_message(page, "first")
    await expect(page.locator("#chat-error")).to_contain_text("HTTP 413")
    await expect(page.get_by_label("Message")).to_have_value("first\n\ndraft")


async def test_signing_out_or_closing_the_tab_with_a_draft_needs_confirmation(cluster, page):
    dialog_types = []

    async def dismiss_dialog(dialog):
        await dialog.dismiss()
        dialog_types.append(dialog.type)

    await sign_in(page, "API key", cluster.api_key)
    await page.get_by_label("Message").fill("draft")
    page.once("dialog", dismiss_dialog)
    await click_button(page, "Sign out")
    page.once("dialog", dismiss_dialog)
    await page.close(run_before_unload=True)
    await wait_until(lambda: "beforeunload" in dialog_types)
    assert dialog_types == ["confirm", "beforeunload"]
    await expect(page.get_by_label("Message")).to_have_value("draft")

    page.once("dialog", lambda dialog: dialog.accept())
    await click_button(page, "Sign out")
    await expect(page.get_by_label("API key")).to_be_visible()
    assert await page.evaluate("sessionStorage.length") == 0


@pytest.mark.parametrize("failure", ["connection", "Stop", 404, 502])
async def test_failed_history_load_is_shown_and_blocks_sending(cluster, page, failure):
    async def fail_request(route):
        if isinstance(failure, int):
            return await route.fulfill(status=failure, body="<html>Proxy error</html>")
        if failure == "Stop":
            await expect(page.get_by_text("Loading the history")).to_be_visible()
            await click_button(page, "Stop")
        await route.abort()

    await sign_in(page, "API key", cluster.api_key)
    await send_message(page, "first")
    await expect(page.locator(".usage")).to_be_visible()
    await page.route("**/v1/dialogues/*", fail_request)
    await page.reload()
    await expect(page.locator("#history-failure")).to_be_visible()
    await expect(page.locator("#chat-placeholder")).to_be_hidden()
    await send_message(page, "second")
    await expect(page.get_by_role("button", name="Send")).to_be_disabled()

    await page.unroute_all(behavior="wait")
    await click_button(page, "Load again")
    await expect(page.locator(".message")).to_have_text(["first"])
    await expect(page.locator("#history-failure")).to_be_hidden()
    await click_button(page, "Send")
    await expect(page.locator(".usage")).to_be_visible()
    assert await list_saved_messages(cluster, page) == ["first", "second"]


async def test_deleted_dialogue_is_not_shown_as_empty(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    await send_message(page, "first")
    await expect(page.locator(".usage")).to_be_visible()
    async with cluster.connect() as client:
        await client.delete_dialogue(await page.locator("#dialogue-id").text_content())
    await page.reload()
    await expect(page.locator("#chat-error")).to_contain_text("was deleted")
    await expect(page.locator("#chat-placeholder")).to_be_hidden()
    await click_button(page, "New dialogue")
    await page.reload()
    await expect(page.locator("#chat-placeholder")).to_be_visible()
    await expect(page.get_by_role("button", name="Send")).to_be_enabled()


async def reject_key_at_next_turn(page, message):
    """The node sees an unknown key, as it does after a revocation."""

    async def replace_key(route):
        await route.continue_(headers=route.request.headers | {"authorization": "Bearer revoked"})

    await page.route("**/turns/*", replace_key, times=1)
    await send_message(page, message)
    await expect(page.locator("#key-error")).to_contain_text("does not belong to a tenant")


@pytest.mark.parametrize("is_same_tenant", [False, True])
@pytest.mark.parametrize("is_reloaded", [False, True])
async def test_a_rejected_keys_text_is_shown_only_to_its_tenant(
    cluster, page, is_same_tenant, is_reloaded
):
    async def read_as_other_tenant(route):
        assert "private" not in await page.locator("main").text_content()
        await route.continue_(url=f"{route.request.url}-of-other-tenant")

    await sign_in(page, "API key", cluster.api_key)
    await send_message(page, "private turn")
    await expect(page.locator(".usage")).to_be_visible()
    await reject_key_at_next_turn(page, "private draft")
    assert await page.locator("#message").input_value() == ""
    if is_reloaded:
        await page.reload()
    await sign_in(page, "API key", "mistyped")
    await expect(page.locator("#key-error")).to_contain_text("does not belong to a tenant")
    if not is_same_tenant:
        await page.route("**/v1/dialogues/*", read_as_other_tenant)
        headers = {"X-Tenant-Digest": "other"}
        await page.route("**/v1/models", lambda route: route.fulfill(headers=headers))
    await sign_in(page, "API key", cluster.api_key)
    await expect(page.get_by_role("button", name="Send")).to_be_enabled()
    assert await page.locator(".message").all_text_contents() == ["private turn"] * is_same_tenant
    assert await page.get_by_label("Message").input_value() == "private draft" * is_same_tenant
    assert ("private" in await page.evaluate("JSON.stringify(sessionStorage)")) == is_same_tenant


async def test_undo_and_redo_do_not_reveal_a_rejected_keys_text(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    await reject_key_at_next_turn(page, "private draft")
    headers = {"X-Tenant-Digest": "other"}
    await page.route("**/v1/models", lambda route: route.fulfill(headers=headers))
    await sign_in(page, "API key", cluster.api_key)
    await expect(page.get_by_role("button", name="Send")).to_be_enabled()
    for shortcut in ["Control+z"] * 6 + ["Control+Shift+z"] * 6:
        await page.get_by_label("Message").press(shortcut)
        assert await page.get_by_label("Message").input_value() == ""


async def test_an_unsaved_message_returns_after_a_back_navigation(cluster, page):
    page.on("dialog", lambda dialog: dialog.accept())
    await sign_in(page, "API key", cluster.api_key)
    await start_long_reply(page, "unsaved")
    await page.get_by_label("Message").fill("draft")
    await page.goto(f"{cluster.nodes[0].url}/health")
    await page.go_back()
    await expect(page.get_by_role("button", name="Send")).to_be_enabled()
    assert await page.get_by_label("Message").input_value() == "unsaved\n\ndraft"


async def test_signing_out_with_a_withheld_draft_needs_confirmation(cluster, page):
    dialogs = []
    await sign_in(page, "API key", cluster.api_key)
    await reject_key_at_next_turn(page, "draft")
    await page.locator('[href="#cluster"]').click()
    await sign_in(page, "Admin key", cluster.admin_key)
    page.once("dialog", lambda dialog: dialogs.append(dialog.type) or dialog.dismiss())
    await click_button(page, "Sign out")
    assert dialogs == ["confirm"]


async def test_a_dialogue_that_interrupts_the_tenant_check_belongs_to_the_new_key(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    while "tenantDigest" not in await page.evaluate("sessionStorage.dialogue"):
        await asyncio.sleep(0.05)
    await reject_key_at_next_turn(page, "first tenant")
    headers = {"X-Tenant-Digest": "other"}
    await page.route("**/v1/models", lambda route: route.fulfill(headers=headers))
    await page.route("**/v1/dialogues/*", lambda route: route.abort(), times=1)
    await sign_in(page, "API key", cluster.api_key)
    await expect(page.locator("#history-failure")).to_be_visible()
    await click_button(page, "New dialogue")
    await reject_key_at_next_turn(page, "second tenant")
    await page.unroute("**/v1/models")
    await sign_in(page, "API key", cluster.api_key)
    await expect(page.get_by_role("button", name="Send")).to_be_enabled()
    assert await page.get_by_label("Message").input_value() == ""


async def test_a_first_message_survives_a_key_rotation(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    while "tenantDigest" not in await page.evaluate("sessionStorage.dialogue"):
        await asyncio.sleep(0.05)
    await reject_key_at_next_turn(page, "first")
    await sign_in(page, "API key", cluster.api_key)
    await expect(page.get_by_role("button", name="Send")).to_be_enabled()
    assert await page.get_by_label("Message").input_value() == "first"


async def test_text_that_equals_another_tabs_turn_is_kept(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    dialogue_id = await page.locator("#dialogue-id").text_content()
    async with cluster.connect() as client:
        await client.put_turn(dialogue_id, 0, TurnRequest(message="first", max_tokens=4))
    await send_message(page, "first\n\nsecond")
    await expect(page.locator("#chat-notice")).to_contain_text("not sent")
    assert await page.get_by_label("Message").input_value() == "first\n\nsecond"


async def test_a_wrong_key_is_rejected_before_the_first_turn(page):
    await sign_in(page, "API key", "wrong")
    await expect(page.locator("#key-error")).to_contain_text("does not belong to a tenant")


async def test_a_repeated_click_or_key_neither_cancels_nor_sends(cluster, page):
    requests = []
    await sign_in(page, "API key", cluster.api_key)
    await page.route("**/turns/*", lambda route: requests.append(route.request))
    await page.get_by_label("Message").fill("draft")
    send_button, stop_button = page.locator("#send"), page.locator("#stop")
    await send_button.dblclick(delay=50)
    assert await stop_button.is_visible()
    await stop_button.dblclick(delay=50)
    assert await send_button.is_visible()
    await send_button.click()
    await stop_button.press("Enter")
    await expect(send_button).to_be_visible()
    await page.keyboard.press("Enter")
    assert await page.get_by_label("Message").input_value() == "draft"


async def test_a_cut_off_reply_is_marked_and_leaves_the_focus_alone(cluster, page):
    async def move_focus(route):
        await page.get_by_label("Max tokens").focus()
        await route.continue_(post_data=route.request.post_data_json | {"ignore_eos": True})

    await sign_in(page, "API key", cluster.api_key)
    await page.route("**/turns/*", move_focus)
    await send_message(page, "hello", max_tokens=2)
    await expect(page.locator(".usage")).to_be_visible()
    assert await page.evaluate("document.activeElement.id") == "max-tokens"
    assert await page.get_by_text("Cut off at the token limit").is_visible()
    await page.reload()
    await expect(page.get_by_text("Cut off at the token limit")).to_be_visible()


async def test_right_to_left_text_ends_on_the_left(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    await send_message(page, "שלום!", max_tokens=1)
    first_x, last_x = await page.locator(".message").evaluate(
        """(element) => [0, 4].map((index) => {
          const range = new Range();
          range.setStart(element.firstChild, index);
          range.setEnd(element.firstChild, index + 1);
          return range.getBoundingClientRect().x;
        })"""
    )
    assert last_x < first_x


async def test_a_broken_stream_resumes_after_its_last_event(cluster, page):
    last_event_ids = []

    async def break_first_stream(route):
        last_event_ids.append(route.request.headers["last-event-id"])
        if len(last_event_ids) > 1:
            return await route.continue_()
        response = await route.fetch(timeout=TIMEOUT_MS)
        first_event = re.search(r"event: token\nid: (\d+)\n.*\n\n", await response.text())
        last_event_ids.append(first_event[1])
        await route.fulfill(response=response, body=first_event[0])

    await sign_in(page, "API key", cluster.api_key)
    await page.route("**/turns/*", break_first_stream)
    await page.evaluate("crypto.getRandomValues = (values) => values.fill(1); null")  # Fixed seed.
    await send_message(page, "hello")
    await expect(page.locator(".saved-on .badge")).to_have_count(2)
    initial_id, received_id, resumed_id = last_event_ids
    assert initial_id == "0" and resumed_id == received_id
    async with cluster.connect() as client:
        dialogue = await client.get_dialogue(await page.locator("#dialogue-id").text_content())
    assert await page.locator(".reply").text_content() == dialogue.turns[0].reply


async def test_a_silent_node_is_reported_and_the_turn_is_retried(cluster, page):
    routes = []
    await page.clock.install()
    await sign_in(page, "API key", cluster.api_key)
    await page.route("**/v1/dialogues/**", lambda route: routes.append(route))
    await send_message(page, "hello", max_tokens=20_000)
    await wait_until(lambda: routes)
    await page.clock.fast_forward(30_000)
    await expect(page.locator(".details")).to_contain_text("Retrying: the node sent nothing")
    await wait_until(lambda: len(routes) == 2)
    await routes[1].continue_(post_data=routes[1].request.post_data_json | {"ignore_eos": True})
    await expect(page.locator(".reply")).not_to_be_empty()
    assert await page.locator(".details").text_content() == "Not saved yet"
    await page.reload()
    await wait_until(lambda: len(routes) == 3)
    await page.clock.fast_forward(30_000)
    await expect(page.locator("#chat-error")).to_contain_text("the node sent nothing")


async def test_cluster_view_updates_a_cell_and_reports_a_silent_node(cluster, page):
    async def set_replica_count(route):
        body = await (await route.fetch(timeout=TIMEOUT_MS)).json()
        body["replica_counts"][0][0] = 77
        await route.fulfill(json=body)

    await page.get_by_role("link", name="Cluster").click()
    await sign_in(page, "Admin key", cluster.admin_key)
    await expect(page.locator("#nodes .badge")).to_have_count(3)
    await page.locator("#heat-map").hover(position={"x": 8, "y": 8})
    await page.route("**/admin/cluster", set_replica_count)
    await expect(page.locator("#heat-detail")).to_contain_text("replicas: 77")
    await page.route("**/admin/cluster", lambda route: None)
    await expect(page.locator("#cluster-error")).to_contain_text("the node has not answered")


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


async def test_both_views_continue_at_another_node_when_theirs_is_killed(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    await start_long_reply(page, "hello")
    cluster.kill("edge-1")
    try:
        await expect(page.locator("#node-notice")).to_be_visible()
        text = await page.locator(".reply").text_content()
        await expect(page.locator(".reply")).to_have_text(re.compile(f"^{re.escape(text)}."))
        await interrupt_turn(page, "Stop")
        await page.unroute("**/turns/*")
        await send_message(page, "again")
        await expect(page.locator(".saved-on .badge")).to_have_count(2)
        other_url = await page.locator("#node-link").get_attribute("href")
        assert other_url in [f"{node.url}/" for node in cluster.nodes[1:]]
        assert (await page.locator("#dialogue-link").get_attribute("href")).startswith(other_url)
        await page.get_by_role("link", name="Cluster").click()
        await sign_in(page, "Admin key", cluster.admin_key)
        await expect(page.locator("#nodes .badge").first).to_have_text("unreachable")
    finally:
        await cluster.restart("edge-1")


@pytest.mark.parametrize("headers", [{"Host": "chat.example"}, {"X-Forwarded-For": "192.0.2.1"}])
async def test_a_proxied_page_names_no_node(cluster, headers):
    url, other_url = cluster.nodes[0].url, cluster.nodes[1].url
    async with create_session() as session:
        for request_headers, is_named in ({}, True), (headers, False):
            response = await session.get(f"{url}/page/fallback_origins.js", headers=request_headers)
            assert (other_url in await response.text()) == is_named
            assert (other_url in response.headers["Content-Security-Policy"]) == is_named
        for origin, is_allowed in (other_url, True), ("http://127.0.0.1:1", False):
            response = await session.get(f"{url}/health", headers={"Origin": origin})
            assert ("Access-Control-Allow-Origin" in response.headers) == is_allowed


async def test_a_dialogue_is_listed_reopened_linked_and_deleted(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    await send_message(page, f"listed {MARKUP}")
    await expect(page.locator(".usage")).to_be_visible()
    dialogue_id = await page.locator("#dialogue-id").text_content()
    await click_button(page, "New dialogue")
    await expect(page.get_by_role("button", name="Delete")).to_be_hidden()
    await page.get_by_text("Saved dialogues").click()
    await page.get_by_role("link", name=f"listed {MARKUP}").click()
    await expect(page.locator(".message")).to_have_text([f"listed {MARKUP}"])
    await send_message(page, "second")
    await expect(page.locator(".usage")).to_be_visible()

    fragment = (await page.locator("#dialogue-link").get_attribute("href")).partition("#")[2]
    await page.goto(f"{cluster.nodes[1].url}/#{fragment}")
    await sign_in(page, "API key", cluster.api_key)
    await expect(page.locator(".message")).to_have_text([f"listed {MARKUP}", "second"])
    page.once("dialog", lambda dialog: dialog.dismiss())
    await click_button(page, "Delete")
    assert len(await list_saved_messages(cluster, page)) == 2
    page.once("dialog", lambda dialog: dialog.accept())
    await click_button(page, "Delete")
    await expect(page.locator("#chat-notice")).to_have_text("The dialogue was deleted.")
    await expect(page.locator(".message")).to_have_count(0)
    await page.get_by_text("Saved dialogues").click()
    await expect(page.locator("#dialogue-list-status")).not_to_have_text("Loading…")
    await expect(page.locator(f'[href$="{dialogue_id}"]')).to_have_count(0)
    await page.goto(f"{cluster.nodes[1].url}/#{fragment}")
    await expect(page.locator("#chat-error")).to_contain_text("was deleted")


async def test_no_key_signs_in_while_it_cannot_be_checked(page):
    await page.route("**/v1/models", lambda route: route.abort())
    await sign_in(page, "API key", "wrong")
    await expect(page.locator("#key-error")).to_have_text("No node can be reached.")
    await expect(page.get_by_label("Message")).to_be_hidden()


async def test_a_message_that_is_sent_while_scrolled_up_is_shown(cluster, page):
    await sign_in(page, "API key", cluster.api_key)
    await send_message(page, "line\n" * 100, max_tokens=1)
    await expect(page.locator(".usage")).to_be_visible()
    await page.evaluate("scrollTo(0, 0)")
    await send_message(page, "next", max_tokens=1)
    await expect(page.locator(".usage").nth(1)).to_be_in_viewport()


async def test_the_heat_map_is_read_by_keyboard_and_touch(cluster, page):
    await page.get_by_role("link", name="Cluster").click()
    await sign_in(page, "Admin key", cluster.admin_key)
    await expect(page.locator("#nodes .badge")).to_have_count(3)
    heat_map, detail = page.locator("#heat-map"), page.locator("#heat-detail")
    for key in "ArrowDown", "ArrowDown", "ArrowRight", "ArrowLeft", "ArrowLeft":
        await heat_map.press(key)
    await expect(detail).to_contain_text("Layer 1, expert 0")
    await expect(page.locator("#heat-marker")).to_be_visible()
    box = await heat_map.bounding_box()
    position = {"clientX": box["x"] + box["width"] - 2, "clientY": box["y"] + 2}
    await heat_map.dispatch_event("pointerdown", position | {"pointerType": "touch"})
    await expect(detail).to_contain_text("Layer 0, expert 63")
