"""The three members of etcd that hold the catalogue, and what an operator does to them."""

import json
import subprocess
from pathlib import Path

from ..client import until
from ..present import present
from .machine import Machine
from .process import Process


class Etcd:
    def __init__(self, heads: list[Machine], credentials: Path, quota_mib: int):
        self.heads = heads
        self.quota_mib = quota_mib
        self.credentials = credentials
        for head in heads:
            head.etcd = Process(
                "etcd", f"{head.name}-etcd", head.name, head.system.path / "etcd", head.record
            )

    def start(self):
        for head in self.heads:
            present(head.etcd).argv = self._argv(head, "new")
            present(head.etcd).start()
        until("etcd's start", lambda: self._etcdctl(self.heads, "endpoint", "health"))
        for head in self.heads:
            present(head.etcd).argv = self._argv(head, "existing")

    def replace_member(self, head: Machine):
        """Follows docs/etcd.md. Each step looks first, since one that timed out may have worked."""
        others = [other for other in self.heads if other is not head]

        def member() -> dict:
            members = until("etcd's members", lambda: self._etcdctl(others, "member", "list"))
            mine = [entry for entry in json.loads(members)["members"] if peer_url(head) in entry["peerURLs"]]
            return mine[0] if mine else {}

        def change(verb: str, *arguments: str, done):
            until(
                f"etcdctl member {verb}", lambda: done() or self._etcdctl(others, "member", verb, *arguments)
            )

        change("remove", f"{member()['ID']:x}", done=lambda: not member())
        change("add", head.name, "--learner", "--peer-urls", peer_url(head), done=member)
        present(head.etcd).start()
        learner = until("the learner", lambda: (entry := member()).get("isLearner") and entry)
        change("promote", f"{learner['ID']:x}", done=lambda: not member().get("isLearner"))

    def _argv(self, head: Machine, state: str) -> list[str]:
        flags = {
            "name": head.name,
            "data-dir": present(head.etcd).folder,
            "listen-peer-urls": peer_url(head),
            "initial-advertise-peer-urls": peer_url(head),
            "listen-client-urls": client_urls([head]),
            "advertise-client-urls": client_urls([head]),
            "initial-cluster": ",".join(f"{other.name}={peer_url(other)}" for other in self.heads),
            "initial-cluster-state": state,
            "pre-vote": "true",
            "quota-backend-bytes": self.quota_mib * 2**20,
            "client-cert-auth": "true",
            "trusted-ca-file": self.credentials / "ca.pem",
            "cert-file": self.credentials / "cert.pem",
            "key-file": self.credentials / "key.pem",
        }
        return ["etcd", *(f"--{flag}={value}" for flag, value in flags.items())]

    def _etcdctl(self, heads: list[Machine], *arguments: str) -> str | None:
        tls = ["--cacert=ca.pem", "--cert=cert.pem", "--key=key.pem"]
        argv = ["etcdctl", f"--endpoints={client_urls(heads)}", *tls, "--write-out=json", *arguments]
        ran = subprocess.run(argv, cwd=self.credentials, capture_output=True, text=True)
        return (ran.stdout or "done") if ran.returncode == 0 else None


def peer_url(head: Machine) -> str:
    return f"http://{head.address}:2380"


def client_urls(heads: list[Machine]) -> str:
    return ",".join(f"https://{head.address}:2379" for head in heads)
