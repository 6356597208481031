"""A stranger, who has no token and no certificate, at every port of one machine's nodes and coordinator."""

import select
import socket
import struct
import threading
import time
from collections.abc import Callable
from contextlib import contextmanager, suppress
from random import Random

from ..copies import unsigned
from ..testbed import network
from ..testbed.cluster import DESCRIPTORS
from .fault import Target

Opener = Callable[[tuple[str, int]], socket.socket]
"""Makes one connection to an address, and misuses it."""

START_OF_HANDSHAKE = b"\x16\x03\x01\x3f\xff\x01\x00\x3f\xfb\x03\x03"
UNFINISHED_REQUESTS = [
    b"GET / HTTP/1.1\r\nX: " + b"a" * 400_000,
    b"POST /v1/batches HTTP/1.1\r\nHost: a\r\nContent-Length: 30000000\r\n\r\n" + b" " * 400_000,
    b"POST /v1/batches HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\nfffffff\r\n{",
    b"GET /openapi.json HTTP/1.1\r\nHost: a\r\n\r\n" * 200,  # The answers are never read.
]


def idle_connections(target: Target):
    """More of them than a process may have descriptors."""
    return _besieged(target, _connect, count=DESCRIPTORS + 200)


def half_open_connections(target: Target):
    """Some stop inside the TLS handshake, and the others inside a request."""

    def half_open(address):
        if target.random.random() < 0.2:
            return _send(_connect(address), START_OF_HANDSHAKE)
        return _send(_connect_with_tls(target, address), target.random.choice(UNFINISHED_REQUESTS))

    return _besieged(target, half_open, count=600)


def garbage(target: Target):
    """In the clear, and inside TLS."""

    def babble(address):
        use_tls = target.random.random() < 0.5
        connection = _connect_with_tls(target, address) if use_tls else _connect(address)
        return _send(connection, _draw_garbage(target.random))

    return _besieged(target, babble, count=50)


@contextmanager
def ask_without_token(target: Target):
    """Asks for what only users may have, and for a result by a name that is unsigned or wrongly signed."""
    workload = target.workload
    job = workload.witness()
    requests = [("GET", f"/v1/{path}") for path in ("status", "jobs", "graphs", f"jobs/{job['id']}/result")]
    requests += [("GET", "/metrics"), ("POST", "/v1/tokens/stranger"), ("DELETE", f"/v1/jobs/{job['id']}")]
    for token in "", "0" * 64:
        for method, path in requests:
            answer = workload.client.with_token(token).insist(method, path)
            workload.record.write("trespass", what=f"a stranger's {method} {path}", status=answer.status)
    first, second, *_ = workload.copies.parts(job)
    borrowed_signature = second["name"].replace(unsigned(second), unsigned(first))
    for name in unsigned(first), borrowed_signature, "..%2Fpid":
        for url in first["holders"]:
            status, _ = workload.client.with_token("").request(url, f"/v1/blobs/{name}")
            workload.record.write("trespass", what=f"a stranger's download of {name}", status=status)
    yield


def _draw_garbage(random: Random) -> bytes:
    openings = [
        b"",
        struct.pack("<Q", 2**64 - 1),
        struct.pack("<I", 2**31 - 1),
        START_OF_HANDSHAKE,
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        b"GET /v1/blobs/",
        b"GET /v1/jobs HTTP/1.1\r\nAuthorization: Bearer ",
    ]
    ending = random.choice([b"", b" HTTP/1.1\r\n\r\n", b"\r\n\r\n"])
    return random.choice(openings) + random.randbytes(random.choice([1, 9, 300, 70_000])) + ending


def _connect(address) -> socket.socket:
    return socket.create_connection(address, timeout=0.5, source_address=(network.STRANGER, 0))


def _connect_with_tls(target: Target, address) -> socket.socket:
    return target.workload.client.tls.wrap_socket(_connect(address), server_hostname="phantom")


def _send(connection: socket.socket, data: bytes) -> socket.socket:
    with suppress(
        OSError
    ):  # If the other end has only stopped reading, the connection is still worth holding.
        connection.sendall(data)
    return connection


@contextmanager
def _besieged(target: Target, opener: Opener, count: int):
    """Holds `count` connections to every port, and replaces those that are closed, until the fault ends."""
    ports = [port for process in target.machine.phantom_processes for port in process.ports]
    sieges = [_Siege((target.machine.address, port), opener, count) for port in ports]
    deadline = time.monotonic() + 10
    while any(siege.opened < count for siege in sieges) and time.monotonic() < deadline:
        time.sleep(0.1)
    try:
        yield
    finally:
        for siege in sieges:
            siege.lift()
        target.workload.record.write("siege", connections=sum(siege.opened for siege in sieges))


class _Siege:
    """A thread that keeps a number of connections open to one port."""

    def __init__(self, address: tuple[str, int], opener: Opener, count: int):
        self.opened = 0
        self._lifted = threading.Event()
        self._thread = threading.Thread(target=self._hold, args=(address, opener, count), daemon=True)
        self._thread.start()

    def lift(self):
        self._lifted.set()
        self._thread.join()

    def _hold(self, address: tuple[str, int], opener: Opener, count: int):
        held: dict[int, socket.socket] = {}
        hangups = select.poll()
        while not self._lifted.wait(0.2):
            for descriptor, _ in hangups.poll(0):
                hangups.unregister(descriptor)
                held.pop(descriptor).close()
            for _ in range(min(count - len(held), 300)):
                if self._lifted.is_set():
                    break
                try:
                    connection = opener(address)
                except OSError:
                    break
                held[connection.fileno()] = connection
                hangups.register(connection, select.POLLRDHUP)
                self.opened += 1
        for connection in held.values():
            connection.close()
