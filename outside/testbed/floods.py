"""What a caller with no token and no certificate can send. Payments and an operator must get through meanwhile."""

import asyncio
import base64
import contextlib
import os
import re
import resource
import struct
import threading
from pathlib import Path

from . import native

# More than a server has places for.
IDLE_CONNECTIONS = 2_600
HTTP2_CONNECTIONS = 200
SERVICE_LIMIT_S = 10
# The first Ed25519 test vector of RFC 8032.
SECRET = bytes.fromhex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60")
PUBLIC = bytes.fromhex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a")


async def hold_idle_connections(bed, leader, _):
    """Each asks the one question that needs no token, and then nothing."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    seat = bed.cluster.shards[bed.shard].index(leader)
    address = bed.cluster.address(bed.shard, seat)

    def attack(ready, stop):
        version = native.version_of(address)
        with contextlib.ExitStack() as held:
            for _ in range(IDLE_CONNECTIONS):
                with contextlib.suppress(OSError):
                    connection = native.Connection(address)
                    held.enter_context(connection.socket)
                    connection.open(version, bed.shard, seat).ask(native.SERVES)
                    connection.read()
                if stop.is_set():
                    return
            ready.set()
            stop.wait()

    await flood(bed, "idle connections", leader, [attack])


async def show_long_chains(bed, leader, followers):
    """Handshakes with every server of the shard, whose made-up certificates can be chained in very many ways."""
    path = bed.cluster.folder / "made-up.pem"
    path.write_text(made_up_identity())
    tls = native.unchecked_tls()
    tls.load_cert_chain(path)

    def shake_hands(address):
        with native.connect(address, tls) as connection:
            connection.recv(1)

    addresses = [bed.cluster.address(bed.shard, seat) for seat in range(1 + len(followers))]
    await flood(bed, "long chains", leader, [repeat(shake_hands, address) for address in addresses])


async def greet_at_length(bed, leader, _):
    """Greetings from a cluster with a very long name, which a server might copy to its log."""
    address = bed.cluster.address(bed.shard, bed.cluster.shards[bed.shard].index(leader))
    version = await asyncio.to_thread(native.version_of, address)

    def greet(length):
        connection = native.Connection(address)
        with connection.socket:
            connection.write(native.greeting(version, b"\x7f" * length))
            connection.read()

    await flood(bed, "long greetings", leader, [repeat(greet, length) for length in (400, 1_000, 2_000, 4_000, 41_000)])


async def send_many_headers(bed, *_):
    """HTTP/2 requests whose 1,900 empty headers take 2 KB to send, and far more once they are decoded."""
    gateway = bed.rng.choice(bed.cluster.gateways)
    tls = native.unchecked_tls()
    tls.set_alpn_protocols(["h2"])

    def frame(kind, flags, stream, payload):
        return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload

    fields = {b":method": b"GET", b":scheme": b"https", b":authority": b"localhost", b":path": b"/healthz"}
    head = b"".join(b"\0" + native.sized(name) + native.sized(value) for name, value in fields.items())
    head += b"\x40\x01a\x00" + b"\xbe" * 1_900
    # The settings leave the gateway no window for its answers.
    preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, struct.pack(">HI", 4, 0))
    burst = b"".join(frame(1, 5, stream, head) for stream in range(1, 500, 2))

    def attack(ready, stop):
        with contextlib.ExitStack() as held:
            connections = []
            for _ in range(HTTP2_CONNECTIONS):
                with contextlib.suppress(OSError):
                    connections.append(held.enter_context(native.connect((gateway.host, gateway.ports[0]), tls)))
                    connections[-1].sendall(preface)
            for connection in connections:
                with contextlib.suppress(OSError):
                    connection.sendall(burst)
            ready.set()
            stop.wait()

    await flood(bed, "many headers", gateway, [attack])


def repeat(action, *arguments):
    def attack(ready, stop):
        ready.set()
        while not stop.wait(0.05):
            with contextlib.suppress(OSError):
                action(*arguments)

    return attack


async def flood(bed, how, target, attacks):
    """Runs each attack in a thread. At its height, pays and revokes a token, and then records what it has cost."""
    name, _ = await bed.create_token("read")
    began, ready, stop = bed.record.now(), threading.Event(), threading.Event()
    log_bytes, memory_bytes = target.log.stat().st_size, peak_memory(target)
    threads = [threading.Thread(target=attack, args=(ready, stop), daemon=True) for attack in attacks]
    for thread in threads:
        thread.start()
    await asyncio.to_thread(ready.wait, 60)
    await asyncio.sleep(3)
    is_paid = False
    with contextlib.suppress(TimeoutError):
        is_paid = bool(await asyncio.wait_for(bed.pay_within(), SERVICE_LIMIT_S))
    is_revoked = await bed.revoke_token(name)
    log_bytes, memory_bytes = target.log.stat().st_size - log_bytes, peak_memory(target) - memory_bytes
    stop.set()
    costs = {"began": began, "log_bytes": log_bytes, "memory_bytes": memory_bytes}
    bed.record.write("flood", how=how, process=target.name, paid=is_paid, revoked=is_revoked, **costs)
    for thread in threads:
        await asyncio.to_thread(thread.join)


def peak_memory(process):
    found = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{process.child.pid}/status").read_text())
    return 1024 * int(found[1]) if found else 0


def made_up_identity():
    """A key, and a chain of six layers of eight certificates, each of which may have issued all of the layer below."""
    chain = certificate("leaf", "0", PUBLIC, is_ca=False)
    for layer in range(6):
        chain += "".join(certificate(str(layer), str(layer + 1), os.urandom(32)) for _ in range(8))
    chain += "".join(certificate("pad", "pad", os.urandom(32)) for _ in range(350))
    return chain + pem("PRIVATE KEY", der(0x30, der(2, b"\0"), ed25519(), der(4, der(4, SECRET))))


def certificate(subject, issuer, key, is_ca=True):
    def name(text):
        return der(0x30, der(0x31, der(0x30, der(6, b"\x55\4\3"), der(12, text.encode()))))

    validity = der(0x30, der(23, b"200101000000Z"), der(23, b"491231000000Z"))
    constraints = der(0x30, der(6, b"\x55\x1d\x13"), der(4, der(0x30, der(1, b"\xff") * is_ca)))
    fields = [der(0xA0, der(2, b"\2")), der(2, b"\1"), ed25519(), name(issuer), validity, name(subject)]
    fields += [der(0x30, ed25519(), der(3, b"\0" + key)), der(0xA3, der(0x30, constraints))]
    return pem("CERTIFICATE", der(0x30, der(0x30, *fields), ed25519(), der(3, b"\0\0")))


def ed25519():
    return der(0x30, der(6, b"\x2b\x65\x70"))


def der(tag, *parts):
    body = b"".join(parts)
    size = len(body).to_bytes(2, "big").lstrip(b"\0") or b"\0"
    return bytes([tag]) + (size if len(body) < 128 else bytes([128 + len(size)]) + size) + body


def pem(kind, content):
    return f"-----BEGIN {kind}-----\n{base64.encodebytes(content).decode()}-----END {kind}-----\n"


FAULTS = [hold_idle_connections, show_long_chains, greet_at_length, send_many_headers]
