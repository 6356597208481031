"""The leader dies while the link to etcd is slow, though fast enough for every write."""

import random

import pytest
from audit.testbed.network import throttled

from .rigs import Cluster, until, write_file
from .rigs.machines import Machine
from .rigs.slow_links import answers, trouble


@pytest.mark.slow
@pytest.mark.needs("tc", "etcd")
@pytest.mark.known_issue("a read from etcd that takes over 2 s is begun again")
def test_a_standby_leads_over_a_slow_link_to_etcd():
    store = Machine("store", 1)
    store.start_etcd([store])
    url = f"http://{store.address}:2379"
    until("etcd", lambda: answers(f"{url}/health"))
    cluster = Cluster(2, "--coordinators", 2, "--etcd", url)
    cluster.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    random.seed(1)
    for night in range(20):
        accounts = [random.getrandbits(62) for _ in range(12_000)]
        job = {"name": f"watch-{night}", "algorithm": "bfs", "sources": accounts, "missing_sources": "skip"}
        cluster.run("submit", "g", cluster.batch(job), "--wait")
    leader = until("a leader", lambda: [it for it in cluster.status()["coordinators"] if it["leader"]])[0]
    before = cluster.logged("no answer in")

    def gives_up() -> str:
        times = cluster.logged("no answer in") - before
        return f"it has given up {times} reads from etcd" if times >= 3 else ""

    with throttled(store.name, mbit=6):
        cluster.kill(leader)
        seen = trouble(cluster, "graphs", symptom=gives_up)
    assert not seen, f"the standby does not lead: {seen}"
