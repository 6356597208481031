"""Decides which faults strike, where, when and for how long. The same seed makes the same choices.

It stays within the promised bounds: one machine at a time loses data, and only when the cluster says that
no copy is missing. Faults that lose no data overlap freely. `overwhelm` then goes beyond the bounds.
"""

import itertools
import time
from contextlib import ExitStack, contextmanager
from random import Random

from .client import error_kind, until
from .faults.fault import Fault, Scope, Target, Trait
from .faults.processes import pause_machine
from .testbed.cluster import FAILURE_TIMEOUT, Cluster
from .testbed.machine import Machine
from .workload import Workload


class Nemesis:
    def __init__(self, cluster: Cluster, workload: Workload, kinds: list[Fault], seed: int):
        self.cluster = cluster
        self.workload = workload
        self.client = workload.client
        self.record = workload.record
        self.kinds = kinds
        self.random = Random(f"{seed} nemesis")
        self._deck: list = []
        self._lingerings = itertools.count()

    def run(self, count: int):
        for machine in self.cluster.machines:
            with pause_machine(self._target(machine)):
                machine.back_up()
        while count > 0:
            count -= self._round(min(count, self.random.choice([1, 1, 2, 2, 3])))
        self.await_repair()

    def await_repair(self):
        until(
            "every node up and every copy back", lambda: self.cluster.is_whole(self.client.ask("/v1/status"))
        )

    def overwhelm(self):
        """Empties every disk but one machine's. What is gone must be said to be, and can be made again."""
        dataset = self.workload.datasets[-1]
        batch = self.workload.draft(dataset.name, [{"algorithm": "cc"}])
        (job,) = self.workload.submit(batch, download=True)
        self.workload.copies.name_outputs([job])
        self.record.write("overwhelmed")
        for machine in (victims := self.cluster.machines[1:]):
            for node in machine.nodes:
                node.kill()
        for machine in victims:
            machine.destroy_copies()
            for node in machine.nodes:
                node.start()
        until("the loss to be admitted", lambda: self._admits_loss(dataset.name))
        self.client.run("result", job["id"], download=True, job=job["name"], expect="lost")
        self.workload.submit(self.workload.draft(dataset.name, [{"algorithm": "kcore"}]), download=True)
        self.client.run("rm", "--graph", dataset.name, graph=dataset.name)
        self.workload.load(dataset.name, dataset, "partial")
        self.client.run("rerun", job["id"], job=job["name"])
        self.workload.submit(batch, download=True)
        self.client.run("result", job["id"], download=True, job=job["name"], expect="found")

    def _admits_loss(self, name: str) -> bool:
        status = self.client.ask("/v1/status")
        graphs = self.client.run("graphs")
        if not status or error_kind(graphs) or any(node["state"] != "up" for node in status["nodes"]):
            return False
        return any(graph["name"] == name and graph["lost"] for graph in graphs)

    def _round(self, size: int) -> int:
        """Starts up to `size` faults, one upon another, then mends them in the reverse order."""
        random = self.random
        kinds = self._deal(size)
        machines = random.sample(self.cluster.machines, len(self.cluster.machines))
        # One fault of a machine must not stop the work, and neither must any number of attacks.
        only_attacks = all(kind.scope is Scope.NO_MACHINE for kind in kinds)
        outlast = only_attacks or len(kinds) == 1 and not kinds[0].has(Trait.MAY_STALL)
        is_whole = random.random() < 0.4 or outlast or kinds[0].has(Trait.NEEDS_WHOLE_CLUSTER | Trait.LINGERS)
        if is_whole:
            self.await_repair()
        time.sleep(random.uniform(0.5, 2.5))
        with ExitStack() as first, ExitStack() as later:
            for position, kind in enumerate(kinds):
                leader = self._leader()
                at_leader = random.random() < 0.35
                if kind.has(Trait.AT_COORDINATOR) or at_leader:
                    machines.sort(key=lambda machine: (machine is not leader, machine.coordinator is None))
                if kind.has(Trait.NOT_AT_COORDINATOR):
                    machines.sort(key=lambda machine: machine.coordinator is not None)
                if kind.has(Trait.AT_COORDINATOR) and not machines[0].coordinator:
                    continue
                self.record.await_next(random.choice(["acknowledged", "loading", "watch"]), seconds=1.5)
                time.sleep(random.choice([0, 0.03, 0.1]))
                stack = later if position else first
                stack.enter_context(self._strike(kind, machines.pop(0), machines[-1], leader))
                if position == 0 and kind.has(Trait.LINGERS):
                    self._linger(kind)
                time.sleep(
                    random.choice([0.2, 1, FAILURE_TIMEOUT, 2 * FAILURE_TIMEOUT]) * random.uniform(0.7, 1.3)
                )
            if outlast:
                self._outlast(kinds)
                self._outlast_users(kinds)
            elif is_whole and not kinds[0].has(Trait.MAY_STALL):
                # With the others mended, it is the only fault of a cluster that was whole.
                later.close()
                self._outlast_users(kinds[:1])
        return len(kinds)

    def _deal(self, size: int) -> list[Fault]:
        """Deals from a shuffled deck of all the faults, so that even a short run meets each."""
        kinds: list = []
        while len(kinds) < size:
            self._deck = self._deck or self.random.sample(self.kinds, len(self.kinds))
            if kinds and self._deck[-1].has(Trait.NEEDS_WHOLE_CLUSTER | Trait.ALONE):
                break
            kinds.append(self._deck.pop())
            if kinds[0].has(Trait.ALONE):
                break
        return kinds

    def _outlast(self, kinds: list[Fault]):
        """Leaves the fault in place until a new job has ended: recovery must need no operator."""
        job = {"algorithm": "pagerank", "iterations": self.random.randint(10, 30)}
        batch = self.workload.draft(self.workload.datasets[0].name, [job])
        start = time.time()
        self.workload.submit(batch, download=True)
        self.record.write("outlasted", start=start, key=batch.key, kinds=[kind.name for kind in kinds])

    def _outlast_users(self, kinds: list[Fault]):
        """Leaves it until the users' jobs have ended too. Mending it sooner would free any that are stuck."""
        start = time.time()
        jobs = self.workload.await_open_jobs()
        self.record.write("users outlasted", start=start, jobs=jobs, kinds=[kind.name for kind in kinds])

    def _linger(self, kind: Fault):
        """A snapshot is loaded, and jobs on it and on an older one are downloaded."""
        workload = self.workload
        start = time.time()
        dataset = workload.datasets[0]
        graph = workload.new_name("g")
        # No two are alike, or an earlier result would do.
        job = {"algorithm": "pagerank", "iterations": 40, "damping": 0.5 + next(self._lingerings) / 10**4}
        if workload.load(graph, dataset, "partial"):
            workload.submit(workload.draft(graph, [job]), download=True)
            self.client.run("rm", "--graph", graph, graph=graph)
        batch = workload.draft(dataset.name, [job], ["--checkpoint-every", 7])
        workload.submit(batch, download=True)
        self.record.write("outlasted", start=start, key=batch.key, kinds=[kind.name])

    def _await_two_holders(self, without: set[str]) -> None:
        """A rack may leave a result on one machine. Its return must not be what mends that."""

        def has_two() -> bool:
            jobs = self.client.insist("GET", "/v1/jobs").json()
            return all(len(set(job["stored_on"]) - without) >= 2 for job in jobs if job["state"] == "done")

        until(f"two holders of every result without {sorted(without)}", has_two)

    def _leader(self) -> Machine | None:
        for head, url in zip(self.cluster.heads, self.cluster.urls, strict=True):
            if self.client.request(url, "/readyz", seconds=0.3)[0] == 200:
                return head
        return None

    def _target(self, machine: Machine, other: Machine | None = None) -> Target:
        random = Random(self.random.random())
        return Target(self.cluster, self.workload, machine, other or machine, random)

    @contextmanager
    def _strike(self, kind: Fault, machine: Machine, other: Machine, leader: Machine | None):
        struck = {
            Scope.MACHINE: [machine],
            Scope.LINK: [machine, other],
            Scope.RACK: self.cluster.rack_of(machine),
            Scope.EVERY_MACHINE: self.cluster.machines,
            Scope.SPARE_MACHINE: [self.cluster.spare],
            Scope.NO_MACHINE: [],
        }[kind.scope]
        fault: dict = {
            "start": time.time(),
            "kind": kind.name,
            "machines": [machine.name for machine in struck],
            "leader": leader in struck,
        }
        print(time.strftime("%X"), fault["kind"], *fault["machines"], flush=True)
        try:
            with kind.strike(self._target(machine, other)):
                yield
                if kind.scope is Scope.RACK:
                    self._await_two_holders(without=set(fault["machines"]))
        finally:
            self.record.write("fault", **fault)
