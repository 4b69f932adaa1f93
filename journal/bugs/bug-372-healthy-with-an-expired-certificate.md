# Bug 372: the status was healthy while users could not pay

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `status --check` passed while every gateway showed an expired company certificate, and nothing warned of an intermediate's expiry. `/v1/status` was healthy with dead gateways. On a full disk the check passed between a replica's restarts.

**Cause.** The check is shown the cluster's certificate, and made only a warning of the company's date, which was the leaf's alone. `/v1/status` asks only replicas. A restarted replica reports no earlier failure.

**Fix.**

- A gateway is unready once its company certificate has expired, or the intermediate that signed it. The rest of the chain gets a warning and an alert. Renewals go by the leaf's dates alone.
- `/v1/status` asks the other gateways before it says "healthy".
- A server looks at its volume's room once a second, and its replicas report `disk_full`.

**A failed attempt.** We first let a certificate expire with any intermediate on its path. An independent tester (a model) showed that an expired cross-signed root, which callers ignore, then failed the check and blocked valid renewals. Only the callers' lists of roots tell such a copy from an upper intermediate, so no check at the gateway can fail for exactly the one. A leaf that a cross-signed root has signed directly still fails the check once that copy expires, until it is taken out of the file.

**Cost.** `/v1/status` can wait a second for a hung gateway. A cluster with machines that run no gateway must name them. `disk_full` needs version 18, and shows as `archive_behind` until then.

**Tests.** `machines::company`, `machines::gateways`, and `tests/test_full_disk.py`.

## Three more certificates

**Found by** an independent tester of that fix (a model). The check passed without a warning if the gateway had started with a certificate that was not valid yet, if its issuer had expired beside a renewal under another key, or if its issuer was an expired root.

**Cause.** `/readyz` gave only the end date, issuers were matched by name, and roots were left out.

**Fix.** `/readyz` gives the start too, and an issuer's key identifier must match. A root in the file earns the warning and the alert. It cannot fail the check, since callers may have a renewed copy.

**Tests.** Three more in `machines::company`.

The same tester saw that a volume without inodes did not count as full. It does now, and `tests/test_full_disk.py` shows it.
