"""The reply to a `rerun` is lost, and its job ends before the request is repeated."""

import socket
import socketserver
import threading
from contextlib import suppress
from urllib.parse import urlsplit

from .rigs import Cluster, require, wait_for


def test_a_batch_is_rerun_whole_although_the_first_reply_is_lost() -> None:
    cluster = Cluster(2)
    cluster.run("load", "g", "--model", "rmat", "--edges", 1000)
    # With one machine, no job ends before it is cancelled.
    node = cluster.nodes()[1]
    cluster.kill(node)
    jobs = cluster.batch(
        {"name": "a", "algorithm": "cc"}, {"name": "b", "algorithm": "degree", "uses": {"a": "a"}}
    )
    batch = cluster.json("submit", "g", jobs)["id"]
    cluster.run("cancel", cluster.job("a")["id"])
    cluster.revive(node)
    leader = urlsplit(cluster.coordinator()["url"])
    was_lost = threading.Event()

    class Proxy(socketserver.BaseRequestHandler):
        is_deaf = False

        def handle(self) -> None:
            upstream = socket.create_connection(("127.0.0.1", leader.port or 80))
            threading.Thread(target=self.reply, args=[upstream], daemon=True).start()
            while not self.is_deaf and (data := self.request.recv(65536)):
                self.is_deaf = b"/rerun" in data and not was_lost.is_set()
                upstream.sendall(data)
            if self.is_deaf and wait_for(lambda: cluster.job("a")["state"] == "done", 60):
                was_lost.set()

        def reply(self, upstream: socket.socket) -> None:
            with suppress(OSError):
                while (data := upstream.recv(65536)) and not self.is_deaf:
                    self.request.sendall(data)

    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{proxy.server_address[1]}"
    rerun = cluster.attempt("rerun", "--batch", batch, "--cluster", url, token=cluster.operator)
    require(was_lost.is_set(), "no reply was lost")
    assert rerun.returncode == 0, f"`rerun --batch` has failed: {rerun.stderr}"
    job = wait_for(lambda: cluster.ended("b"), 60)
    assert job and job["state"] == "done", f"the job that uses the first is {job}"
