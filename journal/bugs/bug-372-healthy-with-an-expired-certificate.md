# Bug 372: the status was healthy while users could not pay

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `status --check` passed while every gateway showed an expired company certificate, and nothing warned of an intermediate's expiry. `/v1/status` was healthy with dead gateways. On a full disk the check passed between a replica's restarts.

**Cause.** The check is shown the cluster's certificate, and made only a warning of the company's date, which was the leaf's alone. `/v1/status` asks only replicas. A restarted replica reports no earlier failure.

**Fix.** An expired company certificate makes its gateway unready in the status. **The dead gateways in `/v1/status` and the full disk are still open**, and no fix has been tried.

**Intermediates are open too.** We let a certificate expire with the first intermediate on its path, and undid that. An independent tester (a model) showed that an expired cross-signed root, which callers ignore, then failed the check and blocked valid renewals.

**Tests.** `a_companys_certificate_is_served_and_renewed_with_no_restart`. `the_check_fails_once_a_companys_intermediate_certificate_has_expired` is expected to fail.
