"""A blank coordinator that other hosts can reach, and blank nodes."""

import subprocess

from .rigs import SCRATCH, until, write_file
from .rigs.cluster import BINARY, Client
from .rigs.machines import CREDENTIALS, Machine


def test_blank_machines_are_a_new_cluster_only_once_the_operator_says_so() -> None:
    head, *workers = (Machine(name, number) for number, name in enumerate(["head", "a0", "a1"], 1))
    subprocess.run([BINARY, "credentials", "--out", CREDENTIALS], check=True)
    token = (CREDENTIALS / "token").read_text().strip()
    client = Client({"PHANTOM_CLUSTER": f"http://{head.address}:7400", "PHANTOM_TOKEN": token})
    head.start_phantom("coordinator")
    for worker in workers:
        worker.start_phantom("node", "--join", f"{head.address}:7401", "--threads", 1)
    until("the advice", lambda: "phantom catalogue init" in client.attempt("status").stdout)
    assert "phantom catalogue init" in (SCRATCH / "head.log").read_text()
    waiting = client.start("graphs", stderr=subprocess.PIPE)
    assert waiting.stderr and "phantom catalogue init" in waiting.stderr.readline()

    for _ in range(2):
        client.run("catalogue", "init", "--nodes", 2)
    assert waiting.wait() == 0
    client.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    batch = client.json("submit", "g", client.batch({"name": "parts", "algorithm": "cc"}), "--wait")
    assert [job["id"] for job in batch["jobs"]] == [1]
