"""Two faults at once, neither of which takes away a second copy. So they excuse no failure."""

from contextlib import contextmanager

from ..client import until
from ..testbed import network
from .fault import Target
from .processes import killed


@contextmanager
def kill_and_cut(target: Target):
    """One machine's nodes are dead, and one other machine cannot call a partner that shares its shards."""
    machines = target.cluster.machines
    half = (len(machines) + 1) // 2
    place = machines.index(target.machine)
    partner = machines[place - half if place >= half else min(place + half, len(machines) - 1)]
    if len(machines) >= 8 and len(machines) % 2 == 0:
        partner = machines[(place + half - (2 if half % 2 else 1)) % len(machines)]
    caller = target.random.choice([machine for machine in target.rest if machine is not partner])
    ports = ", ".join(str(node.ports[0]) for node in partner.nodes)
    with network.filtered(partner.name, [caller.address], f"tcp dport {{ {ports} }} drop"):
        with killed(target.machine.nodes):
            yield


@contextmanager
def fill_disk_and_kill_leader(target: Target):
    """A user's jobs are queued, and the next leader may hear first from the nodes that have no room."""
    workload = target.workload
    job = {"algorithm": "pagerank", "user": workload.new_name("guest")}
    jobs = [job | {"where": f"id <> -{target.random.randrange(10**9)}"} for _ in range(40)]
    batch = workload.draft(workload.datasets[0].name, jobs, ["--no-sharing"])
    with target.machine.disk.full():
        workload.submit(batch)
        status = until("status", lambda: workload.client.ask("/v1/status"))
        leader = next(each["id"] for each in status["coordinators"] if each["leader"])
        with killed([each for each in target.cluster.coordinators if each.name == leader]):
            workload.submit(batch, download=True)
            yield
