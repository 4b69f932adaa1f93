# Bug 444: the check of a retention reached one gateway of ten

**Found by** CI, whose run with a retention timed out while it funded its wallets.

**Cause.** It is a fault of the check. Only a dev cluster may have a short retention, and the gateways of one all show the first machine's certificate. So the recorder refused nine of its ten, and each call took about ten tries, a second apart.
A log of those tries showed it: every gateway but the first failed within 10 ms. With 30 s of patience, 72 set-ups of 72 timed out. CI kept no record, but a funding whose tries outlast the retention of 20 s can never succeed, since its key has expired.
The probes knew of the certificate, and waited only for the first gateway. The recorded runs did not, so until now no retention was checked through several gateways.

**Fix.** Each gateway is given its own machine's certificate with `--gateway-cert`. The run's seed, load, faults and limits are unchanged.

**Test.** Every recorded run now begins by asking each gateway, and so does every probe.
