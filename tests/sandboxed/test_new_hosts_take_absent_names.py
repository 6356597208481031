"""Nodes without `--name` are stopped, and new ones start with the same `--machine` and name of folder."""

import json
import subprocess


from .rigs import BINARY, ENDLESS, SCRATCH, Client, run, until, wait_for, write_file
from .rigs.machines import CREDENTIALS


def start(role: str, machine: str, guest: str, *flags: str) -> subprocess.Popen[bytes]:
    folder = SCRATCH / machine / guest / role
    own = ["--machine", machine, "--dir", str(folder), "--credentials", str(CREDENTIALS)]
    return subprocess.Popen([str(BINARY), role, *own, *flags])


def start_nodes(guest: str) -> list[subprocess.Popen[bytes]]:
    flags = ["--threads", "1", "--memory", "300MiB", "--join", "127.0.0.1:7401"]
    return [start("node", machine, guest, *flags) for machine in "ab"]


def test_a_job_awaits_stopped_nodes_although_new_ones_start_on_their_machines() -> None:
    run(BINARY, "credentials", "--out", CREDENTIALS)
    token = (CREDENTIALS / "token").read_text().strip()
    client = Client({"PHANTOM_CLUSTER": "http://127.0.0.1:7400", "PHANTOM_TOKEN": token})
    start("coordinator", "head", "only")
    nodes = start_nodes("old")
    until("a leader", lambda: client.attempt("status", "--json", seconds=10).returncode == 0)
    until("the nodes", lambda: sum(node["state"] == "up" for node in client.nodes()) == 2)
    client.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    client.run("submit", "g", client.batch(ENDLESS))
    for node in nodes:
        node.kill()
    until("the nodes to be missed", lambda: all(node["state"] == "down" for node in client.nodes()))

    def error() -> str | None:
        listed = client.attempt("jobs", "--json", seconds=10)
        return None if listed.returncode else json.loads(listed.stdout)[0]["error"]

    start_nodes("new")
    failure = wait_for(error, 30)
    assert not failure, f"the job did not wait for the stopped nodes: {failure}"
