"""The faults, in shuffled rounds so that a long enough run has them all.

Each is healed, and the cluster is let recover, before the next: docs/disks.md promises nothing with
more than a minority of bad disks. What a rule needs to know of a fault is written to the record.

A fault is aimed at one shard, and is given the servers of its leader and its followers. If those are
shared, it strikes their other shards too.
"""

import asyncio
import contextlib
import itertools
import json
import signal
from types import MethodType

from recorder import probes
from recorder.api import insist, transfer_id
from recorder.session import is_healthy, say

from . import (
    cancels, disks, expansions, floods, fundings, hardware, moves, overloads, rollbacks, tokens, upgrades, witnesses,
)  # fmt: skip

RECOVERY_LIMIT_S = 60
OVERRIDE_AFTER_S = 5
# These come only if they are asked for, by their own names or by their group's.
FURTHER = (rollbacks, witnesses, fundings, tokens, floods, hardware, moves, cancels, overloads, expansions, upgrades)
GROUPS = {module.__name__.rpartition(".")[2]: module.FAULTS for module in FURTHER}
CUTTING_GROUPS = ("rollbacks", "witnesses", "fundings", "tokens")
NEED_NETWORK = {"wipe_majority", "wipe_and_found_majority"}.union(
    *({group, *(fault.__name__ for fault in GROUPS[group])} for group in CUTTING_GROUPS)
)


class Faults:
    def __init__(self, cluster, api, rng, only, successor):
        self.cluster, self.api, self.rng = cluster, api, rng
        self.network, self.record = cluster.network, api.record
        self.minority = len(cluster.shards[0]) // 2
        self.kinds = [
            self.strand_leader, self.kill_leader, self.pause_leader, self.drain_leader, self.lose_majority,
            self.spoil_disks, self.forget_commits, self.kill_gateways, self.kill_everything, self.storm,
            self.roll_back_shard, self.hang_up, self.resend_what_was_lost,
        ]  # fmt: skip
        if self.network:
            self.kinds += [self.isolate_leader, self.wake_old_leader, self.split_machines]
            self.kinds += [self.cut_one_way, self.cut_shards, self.lose_packets]
            self.kinds += [self.reset_leader, self.delay_news]
        self.finishes_round = bool(only)
        if only:
            self.kinds = self.choose(only)
        self.token_names = (f"token{n}" for n in itertools.count())
        self.successor, self.upgrade_steps = successor, iter(upgrades.STEPS)
        self.revoked = []  # tokens to be tried again at the end

    def choose(self, names):
        groups = {name: [MethodType(fault, self) for fault in faults] for name, faults in GROUPS.items()}
        groups["usual"] = self.kinds
        known = groups | {kind.__name__: [kind] for kinds in groups.values() for kind in kinds}
        return [kind for name in names for kind in known[name]]

    async def run(self, load, seconds):
        self.load = load
        end = self.record.now() + seconds
        # Faults that were asked for are made at least once, even if a slow start has used up the time.
        queue = self.rng.sample(self.kinds, len(self.kinds)) if self.finishes_round else []
        await asyncio.sleep(1)
        while (status := await self.recover()) and (self.record.now() < end or (queue and self.finishes_round)):
            queue = queue or self.rng.sample(self.kinds, len(self.kinds))
            fault = queue.pop()
            await fault(*self.aim(fault, status))
            self.cluster.heal()
            self.record.write("healed")
            await self.wait(0.7, 1.2)
        if status:
            await self.misuse_tokens()

    async def strike(self, disaster, load, stop_load):
        """Runs one of disasters.py."""

        async def halt(processes):
            for process in processes:
                process.kill()
            await stop_load()

        self.load = load
        return await disaster(self, *self.aim(disaster, (await insist(self.api.status, is_healthy))["body"]), halt)

    def aim(self, fault, status):
        """Chooses a shard, and returns the servers of its leader and its followers."""
        shard = self.rng.choice(status["shards"])
        self.shard, self.term = shard["shard"], shard["term"]
        followers = list(self.cluster.shards[self.shard])
        leader = followers.pop(shard["leader"])
        self.rng.shuffle(followers)
        say(self.api, f"{fault.__name__}, {leader.name} leading")
        self.record.write("fault", name=fault.__name__, leader=leader.name)
        return leader, followers

    async def recover(self):
        def recovered(call):
            return is_healthy(call) and all(shard["escrow_age_ms"] < 500 for shard in call["body"]["shards"])

        try:
            return (await asyncio.wait_for(insist(self.api.status, recovered), RECOVERY_LIMIT_S))["body"]
        except TimeoutError:
            self.record.write("stuck", limit_s=RECOVERY_LIMIT_S)

    async def recover_leaders(self):
        """Waits a while for every shard to have a leader."""

        def is_led(call):
            return call["code"] == 200 and all(shard["leader"] is not None for shard in call["body"]["shards"])

        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(insist(self.api.status, is_led), RECOVERY_LIMIT_S)

    async def wait(self, least_s, most_s):
        await asyncio.sleep(self.rng.uniform(least_s, most_s))

    @contextlib.contextmanager
    def outage(self, shard, why):
        """Throughout this block the shard must commit nothing."""
        began = self.record.now()
        yield
        self.record.write("outage", shard=shard, why=why, began=began)

    def cut_from_other_shards(self):
        own = self.cluster.shards[self.shard]
        if others := [server for server in self.cluster.servers if server not in own]:
            self.network.cut(own, others)

    async def pay_within(self):
        """Returns a safe payment within the shard once it has completed. No other shard hears of it."""
        request = self.load.payment(*self.load.on_shard(self.load.wallets.rich, self.shard)[:2], tier="safe")
        await insist(lambda: self.load.send(request))
        return request

    async def pay_witnesses(self):
        """Each shard on this one's disks pays a shard that is not on them. Returns whether all completed."""
        load, apart = self.load, self.cluster.apart_from(self.shard)
        payee = next(wallet for wallet in load.wallets.rich if wallet % load.shards in apart)
        for shard in set(range(load.shards)).difference(apart):
            payer = load.on_shard(load.wallets.rich, shard)[0]
            if (await load.send(load.payment(payer, payee, tier="safe")))["body"].get("status") != "completed":
                return False
        return True

    async def override_unless_healthy(self):
        """As an operator would, with every replica of the shard up."""
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(insist(self.api.status, is_healthy), OVERRIDE_AFTER_S)
        for shard in set(range(self.load.shards)).difference(self.cluster.apart_from(self.shard)):
            for seat in range(len(self.cluster.shards[shard])):
                done = await asyncio.to_thread(self.cluster.override, shard, seat)
                said = done.stdout + done.stderr
                self.record.write("override", shard=shard, seat=seat, code=done.returncode, said=said)

    async def create_token(self, scopes):
        """Returns its name and its secret."""
        name = next(self.token_names)
        return name, (await self.grant(name, set(), scopes))["token"]

    async def grant(self, name, wallets, scopes="read,transfer,issue"):
        """Makes a token, which is tied to the wallets if there are any. Returns what the command says of it."""
        firsts, lasts = (sorted(wallet for wallet in wallets if wallet + step not in wallets) for step in (-1, 1))
        ranges = ",".join(f"{first}-{last}" for first, last in zip(firsts, lasts, strict=True))
        options = [f"--scopes={scopes}", "--json", *([f"--wallets={ranges}"] if wallets else [])]
        done = await asyncio.to_thread(self.cluster.operate, "token", "create", name, *options)
        done.check_returncode()
        return json.loads(done.stdout)

    async def revoke_token(self, name):
        """Returns whether the command succeeded."""
        return not (await asyncio.to_thread(self.cluster.operate, "token", "revoke", name)).returncode

    async def isolate_leader(self, leader, followers):
        self.network.cut([leader], followers)
        await self.wait(0.2, 2)
        if self.rng.random() < 0.5:
            leader.kill()

    async def wake_old_leader(self, leader, _):
        """A deposed leader wakes up to questions about its successor's work, from a gateway that knows no better."""
        gateways = self.cluster.gateways
        stale = self.rng.randrange(len(gateways))
        side = [leader, gateways[stale]]
        for process in side:
            process.pause()
        self.network.cut(side, [process for process in self.cluster.processes if process not in side])
        if paid := await self.pay_successor(self.shard, stale):
            for process, after_s in zip(side, [0.06, 0.03]):
                asyncio.get_running_loop().call_later(after_s, process.start)
            asking = asyncio.ensure_future(self.ask_again(self.api.through([stale]), *paid))
            await asyncio.wait([asking], timeout=1.5)
            self.network.heal()
            await asking

    async def reset_leader(self, leader, _):
        """Everybody else's connections to it are reset, as if it had died. It runs on, and is asked the same."""
        stale = self.rng.randrange(len(self.cluster.gateways))
        side = [leader, self.cluster.gateways[stale]]
        rest = [process for process in self.cluster.processes if process not in side]
        self.network.reset(rest, side)
        if paid := await self.pay_successor(self.shard, stale):
            asking = asyncio.ensure_future(self.ask_again(self.api.through([stale]), *paid))
            await asyncio.wait([asking], timeout=1)
            self.network.heal()
            await asking

    async def pay_successor(self, shard, stale):
        """Returns two payments within the shard, if other gateways than the stale one got them decided."""
        load = self.load
        payer, payee = [wallet for wallet in load.wallets.rich if wallet % load.shards == shard][:2]
        paid = [load.payment(payer, payee, tier="safe") for _ in range(2)]
        calls = await self.api.through([n for n in self.api.usable if n != stale]).send_batch(paid)
        return paid if all([load.remember(call)["code"] == 200 for call in calls]) else None

    async def ask_again(self, api, first, second):
        again, conflict, *_ = await asyncio.gather(
            api.send("payment", {**first, "tier": "instant"}),
            api.send("payment", {**second, "tier": "instant", "amount": second["amount"] + 1}),
            api.read(first["from"]),
            api.look_up(transfer_id("payment", first)),
        )
        self.load.remember(again)
        if ticket := conflict["body"].get("ticket"):
            path = f"/v1/transfers/{conflict['body']['id']}?wait=safe&ticket={ticket}"
            await probes.probe(self.api, "conflict", "reverted", "GET", path)

    async def strand_leader(self, leader, followers):
        """The leader goes on acknowledging what nobody will hear of. This needs no network."""
        for follower in followers:
            follower.kill()
        await self.wait(0.2, 0.4)
        leader.kill()
        for follower in followers:
            follower.start()
        await self.wait(3, 3.5)

    async def resend_what_was_lost(self, leader, followers):
        """A chain dies with its leader and its gateway. Its end is sent again, unfunded, before any ticket is shown."""
        load, wallets = self.load, self.load.wallets
        payer = next(wallet for wallet in wallets.rich if wallet % load.shards == self.shard)
        middle = next(wallet for wallet in wallets.poor if wallet % load.shards == self.shard)
        amount = min(load.caps["amount"], 1000)
        chain = [load.payment(*ends, amount, "instant") for ends in ((payer, middle), (middle, payer))]
        for follower in followers:
            follower.pause()
        for call in await self.api.send_batch(chain):
            load.remember(call)
        for process in (*self.cluster.gateways, leader, *followers):
            process.kill()
        # The leader stays down, or its log would save the chain.
        for process in (*followers, *self.cluster.gateways):
            process.start()
        await self.wait(3, 3.5)
        await load.send({**chain[1], "tier": "fast"})

    async def kill_leader(self, leader, _):
        leader.kill()
        self.rng.choice(self.cluster.gateways).kill()
        await self.wait(0, 1.5)

    async def pause_leader(self, leader, _):
        leader.pause()
        await self.wait(0.2, 4)

    async def drain_leader(self, leader, _):
        self.record.write("drain", shard=self.shard, term=self.term)
        await leader.drain()

    async def lose_majority(self, leader, followers):
        for replica in self.rng.sample([leader, *followers], self.minority + 1):
            replica.kill()
        with self.outage(self.shard, "no majority"):
            await self.wait(5, 7)

    async def spoil_disks(self, leader, followers):
        victims = self.rng.sample([leader, *followers], self.minority)
        for victim in victims:
            disks.keep_copy(victim)
        await self.wait(1.5, 2.5)
        for victim in victims:
            victim.kill()
            self.spoil(victim, [disks.wipe, disks.put_back_copy, disks.roll_back_in_place, disks.damage])

    async def forget_commits(self, leader, followers):
        """Commits on a bare majority, of which one forgets and the rest die: those left must wait."""
        behind, (victim, *others) = followers[: self.minority], followers[self.minority :]
        disks.keep_copy(victim)
        await self.wait(1, 1.2)
        await self.recover()
        for replica in behind:
            replica.kill()
        await self.wait(1, 1.5)
        for replica in [leader, victim, *others]:
            replica.kill()
        self.spoil(victim, [disks.wipe, disks.put_back_copy])
        with self.outage(self.shard, "bad disk"):
            for replica in [victim, *behind]:
                replica.start()
            await self.wait(4.5, 5.5)

    async def roll_back_shard(self, leader, followers):
        """Every folder of a shard is an old copy, so only other shards know better. Then the true ones return."""
        replicas = [leader, *followers]
        for replica in replicas:
            replica.kill()
        for replica in replicas:
            disks.keep_copy(replica)
        await self.recover()
        if not await self.pay_witnesses():
            return
        for replica in replicas:
            replica.kill()
            disks.swap_for_copy(replica)
        with self.outage(self.shard, "rolled back"):
            for replica in replicas:
                replica.start()
            await self.wait(4.5, 5.5)
        for replica in replicas:
            replica.kill()
            disks.swap_back(replica)

    async def hang_up(self, *_):
        for process in self.cluster.processes:
            process.signal(signal.SIGHUP)
        await self.wait(0.5, 0.6)

    def spoil(self, replica, ways):
        way = self.rng.choice(ways)
        way(replica, self.rng)
        self.record.write("disk", process=replica.name, how=way.__name__)

    async def kill_gateways(self, *_):
        paused, *killed = self.rng.sample(self.cluster.gateways, len(self.cluster.gateways) - 1)
        paused.pause()
        for gateway in killed:
            gateway.kill()
        await self.wait(0.5, 2)

    async def kill_everything(self, *_):
        self.cluster.stop()

    async def storm(self, *_):
        """Failures that overlap, on any shard, with no time to recover between them."""
        for _ in range(12):
            shards = (await self.api.status())["body"].get("shards", [])
            leaders = [self.cluster.shards[s["shard"]][s["leader"]] for s in shards if s["leader"] is not None]
            victim = self.rng.choice(leaders * 4 + self.cluster.servers)
            self.rng.choice([victim.kill, victim.pause])()
            asyncio.get_running_loop().call_later(self.rng.uniform(0, 0.8), victim.start)
            await self.wait(0, 0.3)
        await asyncio.sleep(0.8)

    async def split_machines(self, leader, followers):
        """A minority with the leader and its gateways, which the recorder still reaches."""
        machines = {replica.machine for replica in [leader, *followers[: self.minority - 1]]}
        side = [process for process in self.cluster.processes if process.machine in machines]
        self.network.cut(side, [process for process in self.cluster.processes if process not in side])
        await self.wait(1.5, 4)

    async def cut_one_way(self, leader, followers):
        self.network.silence(*self.rng.sample([[leader], followers], 2))
        await self.wait(1, 2.5)

    async def cut_shards(self, leader, followers):
        """For longer than pending value is shown. Commits lag just before, so that some is left without its receipt."""
        for follower in followers:
            follower.pause()
        await asyncio.sleep(0.08)
        apart = self.cluster.apart_from(self.shard)
        previous = max((other for other in apart if other < self.shard), default=apart[-1])
        self.network.cut([leader, *followers], self.cluster.shards[previous])
        for follower in followers:
            follower.start()
        await self.wait(5.5, 6.5)

    async def delay_news(self, leader, followers):
        """Payees are paid, and spend it, while their shard hears nothing of it for less than a second."""
        others = [server for server in self.cluster.servers if server not in (leader, *followers)]
        self.network.cut([leader, *followers], others)
        await self.wait(0.2, 0.5)

    async def lose_packets(self, *_):
        self.network.lose(self.rng.choice([3, 10, 25]))
        await self.wait(2, 4)

    async def misuse_tokens(self):
        name, reader = await self.create_token("read")
        await probes.bad_token(self.api, self.load, reader, "forbidden")
        if not await self.revoke_token(name):
            raise RuntimeError("a healthy cluster did not revoke a token")
        for token in [reader, *self.revoked]:
            await probes.bad_token(self.api, self.load, token, "unauthenticated")
