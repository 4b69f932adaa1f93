"""The dashboard, in a real browser."""

import os
import re
import shutil
import ssl
import time

import httpx
import pytest
from conftest import BINARY, PATIENCE_S, dev_cluster
from playwright.sync_api import expect, sync_playwright
from released.fleet import SUBNET, Fleet

from tollgate import Authorization, Payment

expect.set_options(timeout=PATIENCE_S * 1000)


@pytest.fixture
def page():
    with sync_playwright() as playwright:
        chromium = shutil.which(os.environ.get("CHROMIUM", "chromium"))
        browser = playwright.chromium.launch(executable_path=chromium)
        page, errors = browser.new_page(ignore_https_errors=True), []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        page.unroute_all(behavior="ignoreErrors")
        browser.close()
        assert errors == []


def pay(page, payer, payee, amount, tier):
    for label, value in [("From", payer), ("To", payee), ("Amount", amount)]:
        page.get_by_label(label, exact=True).fill(str(value))
    page.get_by_label("Tier").select_option(tier)
    page.get_by_role("button", name="Pay").click()


def test_it_shows_the_cluster_and_its_dead_and_fetches_nothing_from_outside(dev, page):
    fetched = []
    page.on("request", lambda request: fetched.append(request.url))
    page.goto(dev.url)
    expect(page.locator("#health")).to_have_text("healthy")
    expect(page.locator("#shards .seat.leader")).to_have_count(4)
    expect(page.locator("#shards .seat.follower")).to_have_count(8)
    expect(page.locator("#checkpoint .good")).to_have_text("balanced")
    expect(page.locator("#checkpoint")).to_contain_text("backing")

    dev.fault("lose-majority", 2)
    tile = page.locator(".tile").nth(2)
    expect(tile).to_contain_text("no leader")
    tile.click()
    expect(page.locator("#shard td .bad", has_text="down")).to_have_count(2)
    page.get_by_role("button", name="Heal").click()
    expect(page.locator("#health")).to_have_text("healthy")
    assert all(url.startswith(dev.url) for url in fetched)


def test_it_marks_a_shard_that_is_led_away_from_home(page):
    with dev_cluster("--homes=east,west,north") as dev:
        page.goto(dev.url)
        expect(page.locator("#shard tr", has_text="Home")).to_have_text("Homeeast")
        dev.fault("lose-home", 0)
        expect(page.locator(".tile").first).to_contain_text("away")
        expect(page.locator("#shard")).to_contain_text("east, but led elsewhere")


def test_a_payment_can_be_sent_and_followed_to_its_wallet(dev, page):
    amount = 2**53 + 1
    alice, bob = dev.wallet(0, amount), dev.wallet(1)
    page.goto(dev.url)
    pay(page, alice, bob, amount, "instant")
    expect(page.locator("#dev-result")).to_contain_text("downgraded by the amount cap")
    expect(page.locator("#found td .pill")).to_have_text(["debited", "credited", "completed"])
    expect(page.locator("#tiers .card").nth(1)).to_contain_text("p99")
    page.locator("#found").get_by_role("link", name=str(bob)).click()
    expect(page.locator("#found tr", has_text="Final")).to_contain_text("9,007,199,254,740,993")

    page.get_by_label("Wallet or transfer").fill("<img src=x onerror=throw(1)>%")
    page.get_by_role("button", name="Show").click()
    expect(page.locator("#found .bad")).to_contain_text("<img")


def test_paying_again_after_a_lost_answer_pays_once(dev, page):
    def lose_the_answer(route):
        route.fetch()
        route.abort()

    alice, bob = dev.wallet(0, 100), dev.wallet(1)
    page.goto(dev.url)
    page.route("**/v1/transfers", lose_the_answer, times=1)
    pay(page, alice, bob, 10, "safe")
    expect(page.locator("#dev-result")).to_have_text("the gateway does not answer")
    page.get_by_role("button", name="Pay").click()
    expect(page.locator("#dev-result")).to_contain_text("Answered completed")
    assert dev.client().wallet(bob).final == 10


def test_a_cascade_is_seen_as_it_happens(dev, page):
    page.goto(dev.url)
    page.get_by_role("button", name="Stage a cascade").click()
    expect(page.locator("#found")).to_contain_text("Depends on")
    expect(page.locator("#cascade-summary")).to_contain_text("1 lost with a leader · 3 in cascade")
    expect(page.locator("#cascade li li li")).to_have_count(1)
    expect(page.locator("#found")).to_contain_text("Caused by")
    expect(page.locator("#dev-result")).to_contain_text("healed")


def test_a_leader_can_be_cut_off(dev, page):
    page.goto(dev.url)
    page.locator(".tile").nth(3).click()
    before = page.locator("#shard h3").inner_text()
    page.get_by_role("button", name="Cut off its leader").click()
    expect(page.locator("#dev-result")).to_contain_text("leads shard 3")
    expect(page.locator("#shard h3")).not_to_contain_text(re.search(r"term \d+ ", before)[0])


def test_a_page_of_another_origin_cannot_issue_money(dev, page):
    wallet = dev.wallet(0)
    # Another name for the same machine is another origin. This page has no policy of its own.
    page.goto(dev.url.replace("127.0.0.1", "localhost") + "/healthz")
    attack = (
        "([url, body]) => fetch(url, {method: 'POST', mode: 'no-cors', body}).then(() => 'sent')"
    )
    body = f'{{"key": "k", "to": {wallet}, "amount": 5}}'
    assert page.evaluate(attack, [f"{dev.url}/v1/issues", body]) == "sent"
    assert dev.client().wallet(wallet).final == 0


def test_a_secure_cluster_shows_nothing_until_a_token_is_given(page):
    with dev_cluster("--shards=1", "--replicas=1", "--secure") as dev:
        page.goto(dev.url)
        expect(page.locator("#health")).to_contain_text("sign in")
        expect(page.locator(".tile")).to_have_count(0)
        page.get_by_label("API token").fill((dev.dir / "secrets/root.token").read_text())
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator("#health")).to_have_text("healthy")


def test_a_split_shows_each_leg_and_its_reference_stays_text(dev, page):
    alice, bob, nobody = dev.wallet(0, 100), dev.wallet(1), 2**62
    reference = "<img src=x onerror=throw(1)> \u202e&amp;"
    dev.client().transfer(key="k", payer=alice, legs=[(bob, 9), (nobody, 1)], reference=reference)
    page.goto(f"{dev.url}/#{alice}:k")
    expect(page.locator("#found h3 .pill")).to_have_text("partly_refunded")
    expect(page.locator("#found bdi")).to_have_text(reference)
    expect(page.locator("#found tr", has_text=":k~1")).to_contain_text("unknown payee")
    page.locator("#found").get_by_role("link", name=":k~0").click()
    expect(page.locator("#found td .pill")).to_have_text(["debited", "credited", "completed"])
    page.locator("#found").get_by_role("link", name=str(bob)).click()
    expect(page.locator("#found tr", has_text="+9")).to_contain_text(reference)


def test_a_payment_is_found_by_its_reference(dev, page):
    alice, bob, ledger = dev.wallet(0, 100), dev.wallet(1), dev.client()
    reference = "Re: 50%25 off + <b>more</b> & #9"
    ledger.transfer(key="wanted", payer=alice, payee=bob, amount=7, reference=reference)
    ledger.batch([Payment(key=f"k{n}", payer=alice, payee=bob, amount=1) for n in range(20)])
    page.goto(dev.url)
    for text, found in [(reference, ":wanted"), ("Re", "Its history has none")]:
        page.get_by_label("Wallet or transfer").fill(f"{bob} {text}")
        page.get_by_role("button", name="Show").click()
        expect(page.locator("#found h3 bdi")).to_have_text(text)
        expect(page.locator("#found")).to_contain_text(found)
        expect(page.locator("#found")).not_to_contain_text(":k1")


def test_a_reference_may_end_in_a_space(dev, page):
    """Bug 683."""
    alice, bob = dev.wallet(0, 100), dev.wallet(1)
    dev.client().transfer(key="spaced", payer=alice, payee=bob, amount=7, reference="INV 9 ")
    page.goto(dev.url)
    for name, found in [(f" {bob} INV 9 ", ":spaced"), (f" {bob}  ", f"Wallet {bob}")]:
        page.get_by_label("Wallet or transfer").fill(name)
        page.get_by_role("button", name="Show").click()
        expect(page.locator("#found")).to_contain_text(found)


def test_a_rejected_issue_shows_its_step(dev, page):
    """Bug 683."""
    issue = dev.client().issue(key="euros", to=dev.wallet(0), amount=5, asset="EUR")
    page.goto(f"{dev.url}#{issue.id}")
    expect(page.locator("#found td .pill")).to_have_text(["rejected"])


def test_a_hold_shows_its_captures_and_its_frozen_wallet(dev, page):
    alice, bob, ledger = dev.wallet(0, 100), dev.wallet(1), dev.client()
    hold = ledger.authorize(key="cart", payer=alice, amount=60)
    ledger.transfer(key="parcel", payer=alice, payee=bob, amount=25, hold=hold.id, keep=True)
    ledger.set_frozen(alice, True)
    page.goto(f"{dev.url}/#{alice}")
    expect(page.locator("#found h3 .pill")).to_have_text("frozen")
    expect(page.locator("#found tr", has_text="Held").first).to_contain_text("35")
    listed = page.locator("#found tr", has_text="until")
    expect(listed).to_contain_text("35")
    listed.get_by_role("link", name=hold.id).click()
    expect(page.locator("#found h3 .pill")).to_have_text("active")
    expect(page.locator("#found tr", has_text=":parcel")).to_contain_text("25")
    less = ledger.authorize(key="less", payer=alice, amount=5, replaces=hold.id, may_grow=False)
    expect(page.locator("#found h3 .pill")).to_have_text("voided")
    page.goto(f"{dev.url}/#{less.id}")
    expect(page.locator("#found tr", has_text="Replaces")).to_contain_text(hold.id)


def test_a_refund_and_its_payment_lead_to_each_other(dev, page):
    alice, bob, ledger = dev.wallet(0, 100), dev.wallet(1), dev.client()
    order = ledger.transfer(key="order", payer=alice, legs=[(bob, 10), (bob, 90)])
    refund = ledger.transfer(key="back", payer=bob, refund_of=order.id, leg=1, amount=25)
    page.goto(f"{dev.url}/#{order.id}")
    expect(page.locator("#found tr", has_text=refund.id)).to_contain_text("65 left")
    page.locator("#found").get_by_role("link", name=refund.id).click()
    page.locator("#found tr", has_text="Refunds").get_by_role("link").click()
    expect(page.locator("#found h3").first).to_contain_text(order.legs[1].id)
    expect(page.locator("#found tr", has_text=refund.id)).to_contain_text("65 left")


def test_a_member_of_a_failed_group_leads_to_its_culprit(dev, page):
    alice, bob = dev.wallet(0, 100), dev.wallet(1)
    hold = Authorization(key="tip", payer=alice, amount=41)
    paid, held = dev.client().group([Payment(key="bill", payer=alice, payee=bob, amount=60), hold])
    page.goto(f"{dev.url}/#{paid.id}")
    expect(page.locator("#found tr", has_text="member 1 of 2")).to_contain_text(paid.id)
    page.locator("#found tr", has_text="Caused by").get_by_role("link").click()
    expect(page.locator("#found h3").first).to_contain_text(held.id)
    expect(page.locator("#found tr", has_text="member 2 of 2")).to_contain_text(paid.id)


def test_a_wallet_its_transfers_and_the_checkpoint_show_their_asset(dev, page):
    ledger = dev.client()
    ledger.open_wallets([71], asset="EUR")
    issue = ledger.issue(key="deposit", to=71, amount=40, asset="EUR")
    page.goto(f"{dev.url}/#71")
    expect(page.locator("#found tr", has_text="Asset")).to_contain_text("EUR")
    page.locator("#found").get_by_role("link", name=issue.id).click()
    expect(page.locator("#found h3 .pill")).to_have_text("completed")
    expect(page.locator("#found tr", has_text="Asset")).to_contain_text("EUR")
    expect(page.locator("#checkpoint")).to_contain_text("EUR: 40 + 0 = 40")


def test_reverts_from_before_it_was_opened_are_shown_although_their_leaders_have_restarted(
    dev, page
):
    page.goto(dev.url)
    page.get_by_role("button", name="Stage a cascade").click()
    expect(page.locator("#dev-result")).to_contain_text("healed")
    last = page.url.split("#")[1]
    for shard in range(4):
        dev.wait_until_whole()
        dev.fault("kill-leader", shard)
        dev.fault("heal", shard)
    dev.wait_until_whole()
    page.goto(f"{dev.url}/?afresh")
    expect(page.locator(f'#cascade li li li a[title="{last}"]')).to_have_count(1)
    expect(page.locator("#cascade-note")).to_be_empty()


def test_it_gives_the_advice_of_the_status_command(dev, page):
    page.goto(dev.url)
    expect(page.locator("#health")).to_have_text("healthy")
    expect(page.locator("#trouble")).to_be_hidden()
    dev.fault("lose-majority", 2)
    first = page.locator("#advice article").first
    expect(first.locator(".pill")).to_have_text("impaired")
    expect(first).to_contain_text(re.compile(r"2\.\d, 2\.\d on \S+: It does not answer"))
    printed = dev.run(BINARY, "status").replace("`", "")
    assert [text in printed for text in first.locator("p").all_inner_texts()] == [True, True]
    dev.fault("heal", 2)
    expect(page.locator("#trouble")).to_be_hidden()


def test_it_lists_machines_and_says_what_to_do_without_one_or_without_its_gateway(page, tmp_path):
    with Fleet(BINARY, tmp_path) as fleet:
        fleet.found()
        fleet.run("cert", "rotate", "--valid-for=30d")
        version = fleet.report("upgrade", "status")["active_version"]
        page.goto(f"https://{SUBNET}.1:18400")
        page.get_by_label("API token").fill(fleet.run("token", "create", "pager", "--scopes=read"))
        page.get_by_role("button", name="Sign in").click()
        first = page.locator("#machines tr").nth(1).locator("td")
        well = [f"a {SUBNET}.1", "a", "3 of 3", "1", "ready", f"19 to {version}", "in 29 days"]
        expect(first).to_have_text(well)
        expect(page.locator("#advice")).to_contain_text(
            "The machine certificate on a, b, c expires"
        )
        expect(page.locator("#advice article")).to_have_count(1)

        fleet.power_off()
        expect(page.locator("#advice")).to_contain_text(f"such as https://{SUBNET}.2:18400")
        fleet.start("a"), fleet.start("b")
        expect(page.locator("#advice code").first).to_have_text("tollgate lost c --dir DIR")
        expect(first).to_contain_text([f"c {SUBNET}.3", "0 of 3, no answer", "not ready"])


def alter(page, path, change):
    """From now on, the page gets `change` of each answer."""
    page.route(
        f"**/v1/{path}",
        lambda route: route.fulfill(
            json=change(httpx.get(route.request.url, timeout=PATIENCE_S).json())
        ),
    )


def test_a_double_click_pays_once(dev, page):
    alice, bob = dev.wallet(0, 100), dev.wallet(1)
    page.clock.install()
    page.goto(dev.url)
    page.clock.pause_at(time.time() + PATIENCE_S)
    pay(page, alice, bob, 10, "safe")
    expect(page.locator("#dev-result")).to_contain_text("Answered completed")
    page.clock.run_for(400)
    page.get_by_role("button", name="Pay").evaluate("button => button.click()")
    page.clock.resume()
    expect(page.get_by_role("button", name="Pay")).to_be_enabled()
    assert dev.client().wallet(bob).final == 10


def test_nothing_is_kept_of_another_cluster(dev, page):
    revert = {"id": "1:old", "amount": 5, "shard": 3, "reason": "leader_lost", "at_ms": 1}
    reverts = [revert, revert | {"id": "2:old", "asset": "EUR"}]
    alter(page, "reverts", lambda it: it | {"events": reverts})
    page.goto(dev.url)
    page.locator(".tile").nth(3).click()
    expect(page.locator("#cascade-summary")).to_contain_text("value 5 EUR and 5")
    reverts.clear()
    alter(page, "status", lambda it: it | {"id": "another", "shards": it["shards"][:2]})
    expect(page.locator(".tile")).to_have_count(2)
    expect(page.locator("#cascade")).not_to_contain_text("old")


def test_it_goes_on_after_a_status_that_it_cannot_draw(dev, page):
    page.add_init_script("window.reportError = () => {}")
    alter(page, "status", lambda it: it | {"latency_bounds_us": None})
    page.goto(dev.url)
    expect(page.locator("#health")).to_have_text("this page could not be drawn")
    alter(page, "status", lambda it: it)
    expect(page.locator("#health")).to_have_text("healthy")


def test_what_a_silent_gateway_last_said_is_not_shown_as_current(dev, page):
    page.goto(f"{dev.url}/#{dev.wallet(0, 100)}")
    expect(page.locator("#health")).to_have_text("healthy")
    expect(page.locator("#found")).to_contain_text("Final")
    page.evaluate("() => { window.fetch = () => new Promise(() => {}) }")
    expect(page.locator("#health")).to_contain_text("no news since")
    expect(page.locator("#found")).to_have_text("Waiting for the answer.")


def test_a_checkpoint_is_not_green_while_a_shard_has_no_leader(dev, page):
    page.goto(dev.url)
    expect(page.locator("#checkpoint .good")).to_have_text("balanced")
    alter(
        page,
        "status",
        lambda it: it | {"shards": [each | {"leader": None} for each in it["shards"]]},
    )
    expect(page.locator("#checkpoint .unsure")).to_contain_text("before a leader was lost")


def test_a_payment_on_screen_shows_a_new_refund_and_fits_the_page(dev, page):
    alice, bob, ledger = dev.wallet(0, 100), dev.wallet(1), dev.client()
    order = ledger.transfer(key="order", payer=alice, payee=bob, amount=100, reference="W" * 110)
    page.goto(f"{dev.url}/#{order.id}")
    expect(page.locator("#found td .pill")).to_have_text(["debited", "credited", "completed"])
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
    ledger.transfer(key="back", payer=bob, refund_of=order.id, amount=30)
    expect(page.locator("#found")).to_contain_text("70 left")
    page.goto(f"{dev.url}/#{alice}&x")
    expect(page.locator("#found .bad")).to_contain_text("&x")


def test_a_history_that_cannot_be_read_is_not_taken_for_an_empty_one(dev, page):
    alice, bob, ledger = dev.wallet(0, 100), dev.wallet(1), dev.client()
    hold = ledger.authorize(key="cart", payer=alice, amount=60)
    order = ledger.transfer(key="order", payer=alice, payee=bob, amount=25, hold=hold.id)
    page.route("**/history?*", lambda route: route.abort())
    for id, missing in [(order.id, "Steps and refunds"), (hold.id, "Captures")]:
        page.goto(f"{dev.url}/#{id}")
        expect(page.locator("#found .unsure")).to_contain_text(f"{missing} may be missing")


def test_a_capture_that_came_back_says_so(dev, page):
    alice, ledger = dev.wallet(0, 100), dev.client()
    hold = ledger.authorize(key="cart", payer=alice, amount=60)
    ledger.transfer(key="parcel", payer=alice, payee=2**62 + 1, amount=25, hold=hold.id)
    page.goto(f"{dev.url}/#{hold.id}")
    expect(page.locator("#found tr", has_text=":parcel")).to_contain_text("came back")


def test_a_token_that_is_refused_is_told_why_and_can_be_replaced(page):
    # As over plain HTTP, away from localhost.
    page.add_init_script("delete Crypto.prototype.randomUUID")
    with dev_cluster("--shards=1", "--replicas=1", "--secure") as dev:
        root = (dev.dir / "secrets/root.token").read_text().strip()
        page.goto(dev.url)
        for token, words in [
            ("wrong", "refused"),
            (f"\u201c{root}\u201d", "a character"),
            (root, "healthy"),
        ]:
            page.get_by_label("API token").fill(token)
            page.get_by_role("button", name="Sign in").click()
            expect(page.locator("#health")).to_contain_text(words)


def test_escrow_is_not_shown_as_nothing_while_its_shard_has_no_leader(dev, page):
    page.goto(dev.url)
    expect(page.locator("#escrow .big")).to_have_text("0 in 0 receipts")
    alice, bob = dev.wallet(0, 100), dev.wallet(1)
    dev.fault("lose-majority", 1)
    dev.client().transfer(key="k", payer=alice, payee=bob, amount=70, tier="fast")
    expect(page.locator("#escrow .big")).to_have_text("≥ 70")
    dev.fault("lose-majority", 0)
    for card in ["#escrow", "#exposure"]:
        expect(page.locator(f"{card} .big")).to_have_text("unknown")
        expect(page.locator(f"{card} .unsure")).to_contain_text("2 shards without a leader")


def test_refunds_and_captures_behind_many_later_events_are_not_hidden(dev, page):
    alice, bob, carol, ledger = dev.wallet(0, 100), dev.wallet(1), dev.wallet(1, 2000), dev.client()
    order = ledger.transfer(key="order", payer=alice, payee=bob, amount=100)
    ledger.transfer(key="back", payer=bob, refund_of=order.id, amount=30)
    hold = ledger.authorize(key="cart", payer=bob, amount=60)
    ledger.transfer(key="parcel", payer=bob, payee=carol, amount=25, hold=hold.id)
    ledger.batch([Payment(key=f"k{n}", payer=carol, payee=bob, amount=1) for n in range(1100)])
    for id, found in [(order.id, "70 left"), (hold.id, ":parcel")]:
        page.goto(f"{dev.url}/#{id}")
        expect(page.locator("#found .unsure")).to_contain_text(f"1,000 events of wallet {bob}")
        page.get_by_role("button", name="Search further back").click()
        expect(page.locator("#found")).to_contain_text(found)
        expect(page.locator("#found .unsure")).to_have_count(0)


def test_a_split_shows_its_newest_refund_whichever_payee_made_it(dev, page):
    alice, bob, carol, ledger = dev.wallet(0, 100), dev.wallet(1), dev.wallet(2), dev.client()
    order = ledger.transfer(key="order", payer=alice, legs=[(bob, 50), (carol, 50)])
    for number in range(9):
        ledger.transfer(key=f"old{number}", payer=carol, refund_of=order.id, leg=1, amount=1)
    newest = ledger.transfer(key="new", payer=bob, refund_of=order.id, leg=0, amount=1)
    page.goto(f"{dev.url}/#{order.id}")
    expect(page.locator("#found tr", has_text="left").last).to_contain_text(newest.id)
    expect(page.locator("#found h3", has_text="Latest refunds")).to_contain_text("8 of 10")


def test_a_wallet_shows_its_bounds_and_its_debt(dev, page):
    alice, bob, ledger = dev.wallet(0, 10), dev.wallet(1), dev.client()
    ledger.set_bounds(alice, min=-1000, max=70)
    fine = ledger.transfer(key="fine", payer=alice, payee=bob, amount=2010, force=True)
    page.goto(f"{dev.url}/#{alice}")
    for row, shown in [("Final", "-2,000"), ("Floor", "-1,000"), ("Ceiling", "70")]:
        expect(page.locator("#found tr", has_text=row).first).to_contain_text(shown)
    page.locator("#found").get_by_role("link", name=fine.id).first.click()
    expect(page.locator("#found")).to_contain_text("Forced")


def test_paying_again_after_a_lost_answer_and_a_reload_pays_once(dev, page):
    alice, bob = dev.wallet(0, 100), dev.wallet(1)
    page.goto(dev.url)
    page.route("**/v1/transfers", lambda route: (route.fetch(), route.abort()), times=1)
    pay(page, alice, bob, 10, "safe")
    expect(page.locator("#dev-result")).to_have_text("the gateway does not answer")
    page.reload()
    pay(page, alice, bob, 10, "safe")
    expect(page.locator("#dev-result")).to_contain_text("Answered completed")
    assert dev.client().wallet(bob).final == 10
    page.reload()
    pay(page, alice, bob, 10, "safe")
    expect(page.locator("#dev-result")).to_contain_text("Answered completed")
    assert dev.client().wallet(bob).final == 20


def test_without_servers_it_does_not_blame_the_gateway_and_signing_out_hides_all(page):
    with dev_cluster("--shards=1", "--replicas=1", "--secure") as dev:
        page.goto(dev.url)
        token = (dev.dir / "secrets/root.token").read_text().strip()
        page.get_by_label("API token").fill(token)
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator(".tile")).to_have_count(1)
        httpx.post(
            f"{dev.url}/v1/faults",
            json={"action": "kill-leader", "shard": 0},
            headers={"Authorization": f"Bearer {token}"},
            verify=ssl.create_default_context(cafile=dev.dir / "secrets/ca.pem"),
            timeout=PATIENCE_S,
        ).raise_for_status()
        expect(page.locator("#advice")).to_contain_text("none of them answers it")
        page.get_by_role("button", name="Sign out").click()
        expect(page.locator("#health")).to_contain_text("sign in")
        expect(page.locator(".tile")).to_have_count(0)


def test_a_history_dates_earlier_days_and_a_long_reference_squeezes_nothing(dev, page):
    alice, bob = dev.wallet(0, 100), dev.wallet(1)
    dev.client().transfer(key="order-17", payer=alice, payee=bob, amount=7, reference="W" * 128)
    page.set_viewport_size({"width": 1280, "height": 800})
    page.clock.set_fixed_time(time.time() + 2 * 86_400)
    page.goto(f"{dev.url}/#{bob}")
    row = page.locator("#found tr", has_text="+7")
    expect(row).to_contain_text(re.compile(r"\d+ \w+ 20\d\d"))
    assert row.get_by_role("link").bounding_box()["height"] < 20


def test_an_event_source_outlasts_an_outage(page):
    listen = """() => {
        const source = new EventSource("/v1/events");
        source.onerror = () => document.title = `error in state ${source.readyState}`;
        source.addEventListener("cursor", () => document.title = "following");
    }"""
    with dev_cluster("--shards=1", "--replicas=3") as dev:
        page.goto(f"{dev.url}/healthz")
        dev.fault("lose-majority", 0)
        page.evaluate(listen)
        # State 0 is "connecting", and 2 would be "closed".
        expect(page).to_have_title("error in state 0")
        dev.fault("heal", 0)
        expect(page).to_have_title("following")


def lose_next_answer(page):
    page.route("**/v1/transfers", lambda route: (route.fetch(), route.abort()), times=1)


@pytest.fixture
def tabs(page):
    """Opens tabs that share their storage."""
    return page.context.browser.new_context(ignore_https_errors=True).new_page


def test_another_tabs_payment_does_not_make_a_tab_forget_its_own(dev, tabs):
    alice, bob, first, second = dev.wallet(0, 100), dev.wallet(1), tabs(), tabs()
    first.goto(dev.url), second.goto(dev.url)
    expect(second.locator("#dev")).to_be_visible()
    lose_next_answer(first)
    pay(first, alice, bob, 10, "safe")
    expect(first.locator("#dev-result")).to_have_text("the gateway does not answer")
    pay(second, alice, bob, 1, "safe")
    expect(second.locator("#dev-result")).to_contain_text("Answered completed")
    # A new tab takes the payment up, in case the first was closed. It must not take it away.
    third = tabs()
    third.goto(dev.url)
    pay(third, alice, bob, 2, "safe")
    expect(third.locator("#dev-result")).to_contain_text("key")
    first.reload()
    pay(first, alice, bob, 10, "safe")
    expect(first.locator("#dev-result")).to_contain_text("Answered completed")
    assert dev.client().wallet(bob).final == 11


def test_a_refused_payment_is_forgotten_unless_an_earlier_sending_is_in_doubt(dev, page):
    alice, bob, result = dev.wallet(0, 100), dev.wallet(1), page.locator("#dev-result")

    def pay_and_be_refused():
        problem = {"code": "overloaded", "detail": "too busy", "effect": "none"}
        page.route("**/v1/transfers", lambda it: it.fulfill(status=429, json=problem), times=1)
        pay(page, alice, bob, 10, "safe")
        expect(result).to_have_text("too busy")
        page.reload()
        expect(page.locator("#dev")).to_be_visible()

    page.goto(dev.url)
    pay_and_be_refused()
    assert result.inner_text() == ""
    lose_next_answer(page)
    pay(page, alice, bob, 10, "safe")
    expect(result).to_have_text("the gateway does not answer")
    pay_and_be_refused()
    expect(result).to_contain_text("not known")


def test_an_unanswered_payment_is_not_offered_to_another_cluster_or_user(dev, page):
    result = page.locator("#dev-result")
    page.add_init_script("sessionStorage.setItem('token', 'any')")
    page.goto(dev.url)
    lose_next_answer(page)
    pay(page, dev.wallet(0, 100), dev.wallet(1), 10, "safe")
    expect(result).to_have_text("the gateway does not answer")
    alter(page, "status", lambda it: it | {"id": "another"})
    expect(page.locator("#summary")).to_contain_text("another")
    assert result.inner_text() == ""
    alter(page, "status", lambda it: it)
    expect(result).to_contain_text("not known")
    with page.expect_navigation():
        page.get_by_role("button", name="Sign out").click()
    expect(page.locator("#dev")).to_be_visible()
    assert result.inner_text() == ""


def test_a_search_by_reference_shows_a_later_payment(dev, page):
    alice, bob = dev.wallet(0, 100), dev.wallet(1)
    page.goto(f"{dev.url}/#{bob} INV-9")
    expect(page.locator("#found")).to_contain_text("Its history has none")
    dev.client().transfer(key="late", payer=alice, payee=bob, amount=7, reference="INV-9")
    expect(page.locator("#found")).to_contain_text(":late")


def test_a_payment_that_is_never_answered_ends(dev, page):
    page.add_init_script(
        "const timeout = AbortSignal.timeout.bind(AbortSignal);"
        "AbortSignal.timeout = (ms) => timeout(window.isHasty ? 100 : ms)"
    )
    page.route("**/v1/transfers", lambda _: None)
    page.goto(dev.url)
    expect(page.locator("#dev")).to_be_visible()
    page.evaluate("window.isHasty = true")
    pay(page, 1, 2, 10, "safe")
    expect(page.locator("#dev-result")).to_have_text("the gateway does not answer")


def test_large_amounts_stay_on_one_line_and_a_reference_squeezes_no_hold(dev, page):
    alice, ledger = dev.wallet(0, 2**53), dev.client()
    ledger.authorize(key="cart-17", payer=alice, amount=2**52, reference="W" * 128)
    page.set_viewport_size({"width": 1280, "height": 800})
    page.goto(f"{dev.url}/#{alice}")
    hold = page.locator("#found tr", has_text="until")
    parts = [hold.get_by_role("link"), hold.get_by_text(f"{2**52:,}")]
    parts += [page.get_by_text(f"+{2**53:,}"), page.get_by_text(f"= {2**53:,}").first]
    count_lines = """element => {
        const range = new Range();
        range.selectNodeContents(element);
        return range.getClientRects().length;
    }"""
    assert [part.evaluate(count_lines) for part in parts] == [1] * 4
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")


def test_a_token_that_cannot_be_checked_can_be_replaced(dev, page):
    outage = {"code": "unavailable", "detail": "no leader answers"}
    page.add_init_script("sessionStorage.setItem('token', 'mistyped')")
    page.route("**/v1/status", lambda route: route.fulfill(status=503, json=outage))
    page.goto(dev.url)
    expect(page.locator("#advice")).to_contain_text("Your token")
    expect(page.get_by_label("API token")).to_be_visible()


def test_bad_input_is_explained_and_not_sent(dev, page):
    sent = []
    page.on("request", lambda request: sent.append(request.method))
    page.goto(f"{dev.url}/#seven")
    expect(page.locator("#found .bad")).to_contain_text("“seven” is not a wallet (7)")
    pay(page, 1, 2, "2.50", "safe")
    expect(page.locator("#pay input:invalid")).to_have_value("2.50")
    assert "POST" not in sent


def test_a_splits_steps_are_shown_leg_by_leg(dev, page):
    alice, legs = dev.wallet(0, 100), [(dev.wallet(shard), 1) for shard in (1, 0, 2)]
    order = dev.client().transfer(key="k", payer=alice, legs=legs)
    page.goto(f"{dev.url}/#{order.id}")
    across = ["debited", "credited", "completed"]
    steps = page.locator("#found tr", has_text="shard").locator(".pill")
    expect(steps).to_have_text([*across, "completed", *across])
