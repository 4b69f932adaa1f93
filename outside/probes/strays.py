"""A sending is held up on its way, and arrives after its resend has been answered."""

import contextlib
import json
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from testbed.network import Network

from .caller import PATIENT, STEADY, alone, expect, until
from .machines import holders, without_seat

# A sending is encrypted, and so is known only by its size. A ping has far fewer bytes than such a key.
KEY_SIZE = 64
WRITES_MAX = 7
OPERATOR = SimpleNamespace(group=30_000)


class Detour:
    """Passes TCP on to an address, unread. It can keep what its callers say, hang up on them, and deliver it later."""

    def __init__(self, address):
        self.address, self.listener = address, socket.create_server(("127.0.0.1", 0))
        self.pairs, self.held, self.writes_left = [], {}, None
        threading.Thread(target=self._accept, daemon=True).start()

    def hold(self):
        """Only on the connections that are open now."""
        self.held = {onward: bytearray() for _, onward in self.pairs}

    def hold_write(self, number):
        """Lets that many writes of new callers pass, keeps the next and what follows it at once, and hangs up."""
        self.pairs, self.held, self.writes_left = [], {}, number

    def hang_up(self):
        for caller, onward in self.pairs:
            if onward in self.held:
                with contextlib.suppress(OSError):
                    caller.shutdown(socket.SHUT_RDWR)

    def deliver(self):
        for onward, content in self.held.items():
            with contextlib.suppress(OSError):
                onward.sendall(content)

    def _accept(self):
        while True:
            caller, onward = self.listener.accept()[0], socket.create_connection(self.address)
            self.pairs.append((caller, onward))
            for ends in ((caller, onward), (onward, caller)):
                threading.Thread(target=self._pass_on, args=ends, daemon=True).start()

    def _pass_on(self, source, sink):
        with contextlib.suppress(OSError):
            while content := source.recv(65536):
                if self.writes_left is not None and (source, sink) in self.pairs:
                    self.writes_left -= 1
                    if self.writes_left < 0:
                        self.held, self.writes_left = {sink: bytearray()}, None
                        threading.Timer(0.2, self.hang_up).start()
                if sink in self.held:
                    self.held[sink] += content
                elif source not in self.held:
                    sink.sendall(content)


@alone("F5", may_cut=True, is_apart=True, settings=PATIENT, is_slow=True)
def a_sending_that_was_held_up_revives_no_tentative_payment(it):
    """Bug 274. Each payment is sent once. The gateway sends it again, and that attempt is lost with its leader."""
    cluster, gateway, (leader, *followers) = it.cluster, it.cluster.gateways[1], it.cluster.shards[0]
    payer, payee, detour = it.wallet(0, 100), it.wallet(1), Detour(cluster.address(0, 0))
    single, row = (it.payment(payer, payee, 10, "instant") | {"key": letter * KEY_SIZE} for letter in "ab")
    it.wait_for_first_seats()
    gateway.kill()
    cluster.network.divert(gateway, detour.address, detour.listener.getsockname())
    gateway.start()
    # This makes the connection, and shows the token on it.
    expect(it.insist("POST", "/v1/transfers", it.payment(payer, payee, 1), via=1), status="completed")
    term = it.status()["shards"][0]["term"]
    cluster.network.cut([leader, gateway], followers)
    detour.hold()
    with ThreadPoolExecutor() as pool:
        first = pool.submit(it.ask, "POST", "/v1/transfers", single, via=1)
        batch = pool.submit(it.ask, "POST", "/v1/transfers/batch", [row], via=1)
        until(lambda: sum(map(len, detour.held.values())) > 3 * KEY_SIZE or batch.done(), "both had been sent")
        detour.hang_up()
        answers = [first.result(), *batch.result().get("results", [batch.result()])]
    # Its tickets die with it.
    gateway.kill()
    until(lambda: it.status()["shards"][0]["leader"] not in (None, 0), "another seat led")
    cluster.network.heal()
    it.wait_for_first_seats()
    assert it.status()["shards"][0]["term"] > term
    paths = [f"/v1/transfers/{payer}:{request['key']}" for request in (single, row)]
    assert not any(it.insist("GET", path).get("status") == "completed" for path in paths)
    detour.deliver()
    time.sleep(2)
    outcomes = [it.insist("GET", f"{path}?wait=safe") for path in paths]
    for answer, outcome in zip(answers, outcomes):
        is_written_off = answer["status"] == "tentative" or answer.get("effect") == "none"
        assert not (is_written_off and outcome.get("status") == "completed"), f"{answer} was revived by nobody's resend"


def hold_up_each_write(it, words, supersede):
    """Runs a command again and again, with its next write to shard 0 held up each time.

    Yields its output when it has succeeded, `supersede` has undone it, and that write has then arrived.
    That leader must have its server to itself, or the command could reach it through another replica's port.
    """
    it.wait_for_first_seats()
    detour = Detour(it.cluster.address(0, 0))
    Network([]).divert(OPERATOR, detour.address, detour.listener.getsockname())
    options = {"env": it.cluster.environment(), "group": OPERATOR.group, "capture_output": True, "text": True}
    # Two writes may arrive as one, so each is tried more than once.
    for number, write in enumerate(list(range(WRITES_MAX)) * 2):
        detour.hold_write(write)
        done = subprocess.run([it.cluster.binary, *words(number)], **options)
        assert done.returncode == 0 and (write or detour.held), done
        supersede(number)
        detour.deliver()
        time.sleep(0.5)
        yield done.stdout


@alone("D40", may_cut=True, is_apart=True, settings=STEADY, is_slow=True)
def a_setting_that_was_held_up_undoes_no_later_one(it):
    """Bug 289."""

    def lower(_):
        assert it.run("set", "caps.amount=0") == 0

    payer, payee = it.wallet(0, 100), it.wallet(0)
    for _ in hold_up_each_write(it, lambda _: ["set", "caps.amount=500"], lower):
        answer = it.insist("POST", "/v1/transfers", it.payment(payer, payee, 1, "instant"))
        assert answer["downgraded"], f"the lower cap was undone: {answer}"


@alone("F12 D68", may_cut=True, is_apart=True, settings=STEADY, is_slow=True)
def a_token_that_was_held_up_stays_revoked(it):
    def create(number):
        return ["token", "create", f"reader-{number}", "--scopes=read", "--json"]

    def revoke(number):
        assert it.run("token", "revoke", f"reader-{number}") == 0

    wallet = it.wallet(0)
    for output in hold_up_each_write(it, create, revoke):
        expect(json.load(it.send("GET", f"/v1/wallets/{wallet}", token=json.loads(output)["token"])), status=401)


@alone("D47 F14", may_cut=True, is_shared=False, machines=4, settings=STEADY, is_slow=True)
def a_move_that_was_held_up_undoes_no_later_one(it):
    home, (away,), before = it.cluster.shards[0][2].machine, without_seat(it, 0), holders(it)

    def move_back(_):
        assert it.run("move", "0.2", f"--to={home}") == 0

    for _ in hold_up_each_write(it, lambda _: ["move", "0.2", f"--to={away.machine}"], move_back):
        it.heal()
        assert holders(it) == before
