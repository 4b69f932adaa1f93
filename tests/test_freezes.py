"""A freeze between whose read and change something else happens."""

import httpx


def test_a_copy_of_an_old_unfreeze_does_not_stop_a_later_freeze(dev):
    with httpx.Client(base_url=f"{dev.url}/v1") as http:
        http.post("wallets", json={"id": 465_340}).raise_for_status()
        for frozen, version in [(True, 0), (False, 1), (False, 1), (True, 2)]:
            change = {"frozen": frozen, "freeze_version": version}
            assert http.patch("wallets/465340", json=change).json().get("frozen") is frozen
