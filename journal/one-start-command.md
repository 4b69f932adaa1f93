# One start command, and containers

[Bug 343](bugs/bug-343-founded-again-on-the-first-day.md) has since taken founding out of the start command.

## The problem

A machine's first start needed `--found`, and no later start could have it. A pod template or a unit file has one command line, so founding was a ceremony by hand.

## What an empty disk can be

| the cluster | what must happen | who can tell |
|---|---|---|
| is new | found | |
| runs | be filled | any peer |
| has a survivor, which is down | wait | nobody yet. But a founded disk begins nothing until every replica of every shard has answered ([bug 5](bugs/bug-05-founded-again.md), [bug 63](bugs/bug-63-founded-witnesses.md)), and the survivor's answer shows it to be old |
| has lost every disk, or has mounted none | wait for a restore | no replica. Disks and messages are those of a first start |

So "an empty disk never founds a shard beside one that knows better" is already the replicas' rule, and holds for a `--found` at the worst moment. The new flag founds in a subset of the
cases in which `--found` would, and inherits that. What is new is the last row. There `--found` had a person behind it. An automatic one would serve empty books under the old certificates
and root token, and would pay old keys again. Deleting a StatefulSet's claims, or a wrong `--dir` in the template, does that to all machines at once.

## Options

They were weighed on paper, and only the last was built.

| option | why not |
|---|---|
| Always found an empty folder | It fails the last row |
| Start empty, and found once every replica says that it is blank | It fails the last row too. It also races: two machines found, one shard begins, and a third machine then refuses although another shard needs it |
| Never found at boot, and give the running cluster one command, as CockroachDB does | It is the safest, but the first boot still needs a second step. Replicas would also need a way to be founded while they run |
| Found only while the cluster file is young | chosen |

`--found-if-new` founds a folder in which no server has run, unless one of these objects:

1. The file has been revised or begins with a backup, or a replica that answers has a term. So the usual lost disk takes the usual path, even on the first day.
2. The machine has a mark of this cluster. That catches a wrong folder or lost volumes, unless the machine has rebooted too.
3. `init` ran over a day ago. The cluster's ID is now a UUIDv7, so no stored form changes, and files of earlier releases count as old.

**What is left:** if every disk and every mark is lost within a day of `init`, the cluster begins again, empty. That is why this is a flag, and plain `up` founds nothing.
The image and `init`'s advice use the flag. The systemd unit does not, since its users were promised that it never founds.

`machines::boots` runs each row on real processes, and the first three in both layouts.

## Readiness

`/readyz` was meant to be the pod's probe. It is 200 as soon as the gateway reaches leaders on *other* pods, so a rolling update would go on while this pod's replicas were still copying.
`status --check` knows, but needs a token in every pod. So replicas answer one more request without a token, `Ready`, with one bit, and `tollgate ready` asks those of its machine.
With 64 replicas it took 38 to 43 ms in three runs, and the whole `status` 115 to 130 ms. Those are debug builds, and include entering the namespaces.

## The pod

- An `emptyDir` in memory dies with its pod, so every update would count as a reboot. The manifest mounts the node's `/dev/shm`. With an `emptyDir` in its place, the test's bare majority did not return.
- One template can name only one secret, and a mount's path cannot contain the pod's name. So an init container unpacks that machine's keys from one archive.
- Children write straight to the supervisor's standard output. A pipe through `up` could label their lines, but a paused `up` would then stall its server.

The guide's `kubectl` commands up to `apply` were also run once against a real API server and StatefulSet controller (1.34.3, with no nodes). They made five pods and five claims, and the level `restricted` objected
only to the volume type. CI checks the schemas instead, which needs no 100 MB download.
