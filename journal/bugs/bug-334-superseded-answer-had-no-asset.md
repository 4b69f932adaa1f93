# Bug 334: the answer to a superseded ticket named no asset

**How it showed.** By reading. Once answers named their asset, `reverted` with `superseded` still did not, so a payment in euros read as one in the default asset. No money was affected.

**Cause.** That answer is built apart from the others, since the ID's recorded decision belongs to another payment.

**Fix.** It names the asset too. A unit test of the leader failed before the fix. No release had assets.
