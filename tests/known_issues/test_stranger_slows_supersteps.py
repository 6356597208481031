"""No request and no connection stalls the cluster, least of all from somebody with no token."""

import resource
import selectors
import socket
import statistics
import threading
import time
from urllib.parse import urlsplit

import pytest

from .rigs import Cluster, require

CONNECTIONS = 1000
REQUESTS = b"GET /healthz HTTP/1.1\r\n\r\n" * 1000


def flood(port: int):
    """Pipelines requests on many connections, and reads the answers."""
    selector = selectors.DefaultSelector()
    for _ in range(CONNECTIONS):
        connection = socket.create_connection(("127.0.0.1", port))
        connection.setblocking(False)
        selector.register(connection, selectors.EVENT_READ | selectors.EVENT_WRITE, bytearray())
    while True:
        time.sleep(0.2)
        for (connection, _, _, unsent), events in selector.select(0):
            try:
                if events & selectors.EVENT_READ and not connection.recv(1 << 20):
                    raise ConnectionError
                if events & selectors.EVENT_WRITE:
                    if not unsent:
                        unsent += REQUESTS
                    del unsent[: connection.send(unsent)]
            except BlockingIOError:
                pass
            except OSError:
                selector.unregister(connection)


@pytest.mark.xfail(reason="a node serves HTTP on the thread that carries its supersteps")
def test_a_flood_of_health_checks_hardly_slows_a_job():
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cluster = Cluster(3, "--memory", "8GiB", threads=2)
    cluster.run("load", "g", "--model", "payments", "--edges", "1e5")
    batch = cluster.batch({"name": "ranks", "algorithm": "pagerank", "iterations": 200})

    def seconds(at_most: float) -> float:
        began = time.monotonic()
        cluster.attempt("submit", "g", batch, "--wait", seconds=at_most)
        return time.monotonic() - began

    calm = statistics.median(seconds(at_most=10) for _ in range(3))
    require(calm < 5, f"the job takes {calm:.0f} s with no flood")
    allowed = max(5, 20 * calm)
    stranger = threading.Thread(target=flood, args=[urlsplit(cluster.nodes()[0]["url"]).port], daemon=True)
    stranger.start()
    time.sleep(5)

    flooded = seconds(at_most=allowed)
    require(stranger.is_alive(), "the flood ended early")
    assert flooded < allowed, f"a job of {calm:.1f} s has not ended after {allowed:.0f} s"
