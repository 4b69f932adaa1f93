# Bug 318: a name's first address hid the others

Clients and gateways tried a name's addresses one after another, with no time limit for one. If the first dropped packets, as
behind a firewall that lets only IPv4 through, the router hung up after 3 s and began again with the same address.

Reading everything that dials or listens found four more faults of the kind.

| fault | fix |
|---|---|
| The client, and `expand`'s look for a running `up`, waited on the first address | One dialler starts the next address after 100 ms, or as soon as one fails, as RFC 8305 does |
| A gateway whose machine has a name listened only on IPv4, while its server listened on both | Both ask `tcp::listen_ip`, and bind with `tcp::bind` |
| A server went through the addresses, but began with the dead one again after every success | The address that has answered is tried first |
| Its probe of a leader that may have died always took the first address, so a failover waited for the full timeout | The same |
| `init` printed a URL with an IPv6 address and no brackets | It uses `Machine::gateway` |

The RFC suggests 250 ms and allows 100. The shorter time was chosen because a failover dials anew, and a needless second attempt costs only a handshake.
