"""The limits of each asset, and its weight in the caps."""

from .caller import PATIENT, SHARDS, alone, expect, new_key

SHARE = (2**64 - 1) // SHARDS


def wallet_of(it, asset, shard=0):
    wallet = next(it.serial) * SHARDS + shard
    expect(it.insist("POST", "/v1/wallets", {"id": wallet, "asset": asset}), created=True)
    return wallet


def issue(it, wallet, amount, asset):
    return it.insist("POST", "/v1/issues", {"key": new_key(), "to": wallet, "amount": str(amount), "asset": asset})


@alone("D109", settings=["assets_max=2"])
def each_asset_has_its_own_limits_also_after_a_restore(it):
    wallets = {asset: wallet_of(it, asset) for asset in (None, "EUR", "JPY")}
    third, abroad = wallet_of(it, "GBP"), wallet_of(it, "GBP", 1)
    for asset, wallet in wallets.items():
        expect(issue(it, wallet, SHARE, asset), status="completed")

    def expect_limits():
        for asset, wallet in wallets.items():
            for other in wallets:
                answer = it.send("POST", "/v1/wallets", {"id": wallet, "asset": other})
                assert answer.status == (200 if other == asset else 409), (asset, other, answer.read())
            expect(issue(it, wallet, SHARDS, asset), status="rejected", reason="supply_limit")
            expect(it.insist("GET", f"/v1/wallets/{wallet}"), final=str(SHARE), asset=asset)
        expect(issue(it, third, 1, "GBP"), status="rejected", reason="asset_limit")
        # The limit is on what a shard issues, and not on what it is paid.
        expect(issue(it, abroad, 1, "GBP"), status="completed")
        expect(it.insist("POST", "/v1/transfers", it.payment(abroad, third, 1)), status="completed")
        expect(it.insist("POST", "/v1/checkpoints"), balanced=True)

    expect_limits()
    assert it.run("backup", backup := it.cluster.folder / "backup") == 0
    it.cluster.power_off()
    it.cluster.restore(backup)
    it.heal()
    it.cluster.end_recovery()
    expect_limits()
    everything = {"key": new_key(), "from": wallets["JPY"], "amount": str(SHARE), "asset": "JPY"}
    expect(it.insist("POST", "/v1/redemptions", everything), status="completed")
    expect(issue(it, third, 1, "GBP"), status="completed")
    expect(issue(it, wallets["JPY"], 1, "JPY"), status="rejected", reason="asset_limit")
    expect(it.insist("POST", "/v1/checkpoints"), balanced=True)


@alone("D109 P9", settings=[*PATIENT, "caps.amount=1000", "caps.total=2000"])
def a_weight_changes_the_caps_and_no_balance(it):
    funds, largest = 10**6, {"GOLD": 10, "JPY": 10_000}
    pairs = {asset: (wallet_of(it, asset), wallet_of(it, asset)) for asset in largest}
    for asset, (payer, _) in pairs.items():
        expect(issue(it, payer, funds, asset), status="completed")
        assert it.run("set", f"cap_weights.{asset}={10**9 // largest[asset]}") == 0
    it.stall(0)
    for asset, pair in pairs.items():
        expect(it.pay(*pair, largest[asset] + 1, "instant", downgrade=False), cap="amount", effect="none")
        expect(it.pay(*pair, largest[asset], "instant", downgrade=False), status="tentative")
    # One yen is worth a tenth of a unit, which is rounded up.
    expect(it.pay(*pairs["JPY"], 1, "instant", downgrade=False), cap="total", effect="none")
    it.resume()
    for asset, (payer, payee) in pairs.items():
        expect(it.insist("POST", "/v1/transfers", it.payment(payer, payee, 1)), status="completed")
        expect(it.insist("GET", f"/v1/wallets/{payer}"), final=funds - largest[asset] - 1)
        expect(it.insist("GET", f"/v1/wallets/{payee}"), final=largest[asset] + 1)
