"""Tokens that are tied to wallets or expire, and the record of what each did."""

import json
import time

from .caller import alone, events, expect

LIFETIME_S = 8


@alone("D117 D118")
def a_narrow_token_reads_only_its_wallets_and_expires_under_a_later_leader(it):
    own, other = it.wallet(0, 10), it.wallet(0, 10)
    received = it.pay(other, own, 1)["id"]
    words = ["shop", "--scopes=read,transfer", f"--wallets={own}", f"--expires={LIFETIME_S}s", "--json"]
    token, made = json.loads(it.cluster.operate("token", "create", *words).stdout)["token"], time.monotonic()
    reads = ["/v1/wallets/{}", "/v1/wallets/{}?at_ms=0", "/v1/wallets/{}/history", "/v1/events?wallet={}"]
    reads.append(f"/v1/wallets?ids={own},{{}}")

    def codes(wallet):
        answers = [it.send("GET", path.format(wallet), token=token) for path in reads]
        answers.append(it.send("POST", "/v1/transfers", it.payment(wallet, own + other - wallet, 1), token))
        return {answer.status for answer in answers}

    assert (found := (codes(own), codes(other))) == ({200}, {403}), found
    for path in (f"/v1/transfers/{received}", "/v1/events"):
        assert it.send("GET", path, token=token).status == 403, path
    stream = it.send("GET", f"/v1/events?wallet={own}", token=token)
    assert stream.status == 200
    it.cluster.shards[0][it.status()["shards"][0]["leader"]].kill()
    time.sleep(max(0, made + LIFETIME_S + 1 - time.monotonic()))
    expect(late := it.insist("POST", "/v1/transfers", it.payment(other, own, 1)), status="completed")
    assert (found := codes(own)) == {401}, found
    assert all(event.get("id") != late["id"] for event in events(stream)), "its stream went on"


@alone("D120")
def administrative_acts_keep_their_tokens_through_a_power_cut(it):
    token = it.cluster.operate("token", "create", "operator", "--scopes=admin").stdout.strip()
    for words in (["set", "caps.amount=4321"], ["token", "create", "shop", "--scopes=read"]):
        assert not (done := it.cluster.operate(*words, token=token)).returncode, done
    assert it.run("token", "revoke", "operator") == 0
    it.cluster.power_off()
    it.heal()
    acts = [line.split(None, 3)[2:] for line in it.cluster.operate("token", "log").stdout.splitlines()]
    for name, words in [("root", "grant"), ("operator", "caps.amount=4321"), ("operator", "shop"), ("root", "revoke")]:
        assert any(by == name and words in act for by, act in acts), (name, words, acts)
