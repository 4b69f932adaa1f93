"""Just enough of the replicas' own protocol to be a hostile caller, who has no certificate and no `ca.pem`."""

import re
import socket
import ssl
import struct

LIMIT_S = 10
# Whether a seat serves, which anybody may ask.
SERVES = b"\x17\0"
# How a refusal ends if a budget is full.
OVERLOADED = b"\1\3"


def guarded_requests(wallet, checkpoint):
    """Requests that need a token, by what they ask for."""
    return {
        "balances": b"\4\1" + varint(wallet),
        "feed": b"\6\1\0\0\0\0\x10",
        "checkpoint": b"\7" + varint(checkpoint),
        "pages": b"\x08" + varint(checkpoint) + b"\0",
        "grants": b"\x0b",
    }


def unchecked_tls():
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    return tls


def connect(address, tls):
    plain = socket.create_connection(address, LIMIT_S)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return tls.wrap_socket(plain)


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def sized(content):
    return varint(len(content)) + content


def framed(*frames):
    return b"".join(struct.pack("<I", len(frame)) + frame for frame in frames)


def greeting(version, cluster=None):
    """That of a client which speaks only this version."""
    return varint(version) * 2 + (b"\1" + sized(cluster) if cluster else b"\0") + bytes(4)


class Connection:
    def __init__(self, address, tls=None):
        self.socket = connect(address, tls or unchecked_tls())

    def write(self, *frames):
        self.socket.sendall(framed(*frames))

    def read(self):
        return self._exactly(struct.unpack("<I", self._exactly(4))[0])

    def open(self, version, shard, seat, token=None):
        """Greets the server, and opens a stream to one of its replicas."""
        self.write(greeting(version), b"\1\1" + varint(shard) + bytes([seat]))
        self.read()
        if token:
            self.write(b"\0\1\1\1" + sized(token.encode()))
        return self

    def ask(self, request):
        self.write(b"\0\1\0\1" + request)

    def is_served(self):
        """Whether the next answer is a reply, as opposed to a refusal or no answer. It then hangs up."""
        try:
            with self.socket:
                return self.read()[3:4] == b"\0"
        except OSError:
            return False

    def _exactly(self, count):
        content = b""
        while len(content) < count:
            if not (more := self.socket.recv(count - len(content))):
                raise ConnectionResetError
            content += more
        return content


def version_of(address):
    """A server names its versions when it turns another away. This gives the newest."""
    connection = Connection(address)
    with connection.socket:
        connection.write(greeting(0))
        return int(re.search(rb"speaks version(?:s \d+ to)? (\d+)", connection.read())[1])


def answers_without_tls(address, version):
    """Whether a plain greeting gets anything but an alert of TLS."""
    with socket.create_connection(address, LIMIT_S) as plain:
        frames = [greeting(version), b"\1\1\0\0", b"\0\1\0\1" + SERVES]
        plain.sendall(framed(*frames))
        try:
            return plain.recv(1) not in (b"", b"\x15")
        except ConnectionResetError:
            return False
