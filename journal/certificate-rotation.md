# Rotating certificates

**The problem.** Certificates lasted until 4096 and could not be changed. So a removed machine's key was good for ever, which left [bug 31](bugs/bug-31-cluster-file-believed-and-unbounded.md) without a bound, and a stolen `ca.key` meant a restore into a new cluster.

## How an old key is refused

Only the last of these was built. The others were weighed on paper.

| design | verdict |
|---|---|
| Every rotation makes a new authority | Every client would need a new file, and most a restart, after each `replace` and each year. Operators would put it off |
| The old authority signs the new one | It needs the old key, which may be lost or stolen. It also needs intermediates, which replicas and the Rust client ignore since [bug 18](bugs/bug-18-certificate-chain.md) |
| A list of revoked certificates | It is one more file, and needs a record of all that was ever issued. It would also have to name each machine that missed the list |
| A machine accepts its own series and the one before | It needs no new `ca.pem`. But an interrupted rotation must be resumed exactly, a machine that is removed meanwhile keeps a good key, and commands have no certificate to go by |
| **Each certificate bears a series, and `ca.pem` the oldest that counts** | A later series is always accepted, so an interrupted rotation simply begins again. The authority keeps its name and key, so clients with an old `ca.pem` work, and those with the new one refuse old keys too |

The series is one more alternative name in the certificate. A comment in the PEM would not survive `openssl x509`.

**Files, and not a request.** Keys could have been sent over the cluster's own connections. But the systemd unit and the pods mount their secrets read-only, and a cluster that has expired has no connections. So processes poll their files, and the command takes a `--copy` hook.
It learns what a process uses from a bare handshake, which needs neither a token nor a leader. The certificate shows the series. The process accepts a hash of its `ca.pem` as an ALPN protocol, which shows that file. So no message changed.

**The company's certificate** goes by SNI. That alone fails if a wildcard covers the machines' own hosts, since `status`, `ready` and `up` would be shown a certificate that they do not trust. They therefore name themselves in ALPN.

## Connections that are open

Nobody can tell an honest machine's old key from a stolen one, so all connections must be made again.
We ran five shared servers with two loops each, 8 shards, and `bench --rate 500 --duration 20s` with its history checked, and rotated three times in each run. It was a debug build on two cores of a busy machine. The last two rows were run alternately, three times each.

| | failed or reverted | instant transfers downgraded | warnings logged |
|---|---|---|---|
| Keep them | `an_old_key_loses_its_open_connections_until_its_machine_is_admitted` fails in both layouts | | |
| Close them once their certificate is refused | 0, 0, 0 | 8, 5, 8 | 194, 193, 191 |
| **Dial a new one first, and read the old one until it is closed** | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

We had guessed that closing would withdraw pending value and cause reverts, since a lost peer drops its link. At this rate it only cost the link's allowance for a moment.
Clients' connections are simply closed, since the router sends its requests again. One run through gateways, and one with a process for each replica at 200 a second, had no failure either.
Seven more runs with a process for each replica reverted nothing, but three had elections. In the two whose logs we read, leaders had handed over because they seemed slow, with 40 processes on two cores. We made no such run without rotations.
Another downgraded 91 transfers by the age cap, and had a sync of 396 ms.
A rotation took 5 to 6 s, of which 4 s are fixed waits. The slowest answer was 133 ms against 61 ms without rotations, and 158 against 119 ms through gateways, in one pair of runs each. The machine was too busy to say more.

## What trying it as a user found

- With clocks moved by `libfaketime`, a machine that was 20 hours behind rotated, and one that was 30 hours behind named its clock. Clusters recovered after expiring while they ran, and eleven years later.
- Once certificates had expired, `status` said only that no replica could be reached. It now adds the expiry.
- A company's certificate with no alternative name was taken, and never shown. It is now refused.
- The `pem` crate took a blank line for the end of headers, so line breaks are dropped before it parses.
- `--valid-for 12m` means twelve minutes, so less than a day is refused.

**Not built.** Nothing renews by itself, since no machine has `ca.key`. A connection that is open outlives its certificate's expiry, because closing it would only hasten the outage. On Kubernetes each step is a rolling restart, since a pod unpacks its secret once.

## A removal ends with one

A removed machine's key stayed good until an operator remembered three more commands, and nothing showed that they had not. `shrink` and `replace` now rotate, and check before they move anything that they will be able to.

**HTTP clients** know nothing of series, so they used to need a new authority.

| design | verdict |
|---|---|
| The removal also replaces the authority | It must either break every client that lacks the new file, or stop halfway for the operator's word |
| `ca.pem` always holds the next authority too | Existing clusters have none, and a second removal breaks the clients that missed the first |
| The old authority signs the new one | Its certificate forbids intermediates |
| **`ca.pem` excludes the earlier series' names, by a name constraint** | Chosen. Every certificate already bears its series as a name. A client with the new file refuses old keys, and one with the old file goes on |

Against a gateway with a rotated-out key, curl, Python's `ssl`, Node and rustls all refused it with the new file. Java 17's default trust manager did not, since it ignores the constraints of a root. All of them reached a gateway with a new key, by either file.
Certificates from before rotations bear no series, so the command says when the authority is that old. Our own programs drop the constraint, so that they can still look at an old certificate and say what is wrong with it.

**How the status knows.** `ca.pem` also bears the number of machines that had been removed when its rotation began, and each gateway gives its own in `/readyz`. Removals are never undone, so a number below the cluster file's means that a key still works. A flag in the cluster file would have said what a command believed, and not what each machine does. The rotations of `f6c168bc` bear no number, and a rolling upgrade waits for a healthy cluster, so before version 19 it is only a warning.

A machine that is down holds the rotation up, until it returns or `--without` names it. Leaving it out unasked would shut out a machine that was only rebooting.
