"""What a fault is, and what it is given to strike."""

import threading
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass
from enum import Enum, Flag, auto
from random import Random

from ..testbed.cluster import Cluster
from ..testbed.machine import Machine
from ..testbed.process import Process
from ..workload import Workload


@dataclass
class Target:
    cluster: Cluster
    workload: Workload
    machine: Machine
    other: Machine
    """The far end, for a fault of one link."""
    random: Random

    @property
    def rest(self) -> list[Machine]:
        return [machine for machine in self.cluster.machines if machine is not self.machine]

    @property
    def rack(self) -> list[Machine]:
        return self.cluster.rack_of(self.machine)

    def any_node(self) -> Process:
        return self.random.choice(self.machine.nodes)

    def state_of(self, node: Process) -> str | None:
        """What the leader says of the very process that now runs, if anything."""
        status = self.workload.client.ask("/v1/status") or {"nodes": []}
        pid = node.pid
        return next((each["state"] for each in status["nodes"] if each["pid"] == pid), None)


class Scope(Enum):
    """Which machines the record counts as struck."""

    MACHINE = auto()
    LINK = auto()
    RACK = auto()
    EVERY_MACHINE = auto()
    SPARE_MACHINE = auto()
    NO_MACHINE = auto()
    """An attack by a user or a stranger. Every machine is sound, so it excuses nothing."""


class Trait(Flag):
    """What the nemesis must know to schedule a fault."""

    NONE = 0
    NEEDS_WHOLE_CLUSTER = auto()
    """It strikes only when no other fault is in force, every node is up and no copy is missing."""
    ALONE = auto()
    """No other fault overlaps it."""
    AT_COORDINATOR = auto()
    """It strikes a machine with a coordinator, the leader's if it can."""
    NOT_AT_COORDINATOR = auto()
    """It strikes a machine that has none."""
    MAY_STALL = auto()
    """No progress is promised while it lasts."""
    LINGERS = auto()
    """Unless it strikes upon another, it stays until a new load and new jobs have ended, whatever follows."""


@dataclass(frozen=True)
class Fault:
    strike: Callable[[Target], AbstractContextManager]
    """Entering the context does the harm, and leaving it does what an operator would."""
    traits: Trait = Trait.NONE
    scope: Scope = Scope.MACHINE

    @property
    def name(self) -> str:
        return self.strike.__name__

    def has(self, traits: Trait) -> bool:
        """Whether it has any of these."""
        return bool(self.traits & traits)


@contextmanager
def together(*faults):
    with ExitStack() as stack:
        for fault in faults:
            stack.enter_context(fault)
        yield


@contextmanager
def again_and_again(step: Callable[[], None]):
    mended = threading.Event()

    def repeat():
        while not mended.is_set():
            step()

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    try:
        yield
    finally:
        mended.set()
        thread.join()
