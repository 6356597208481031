"""The faults, and what each may cost."""

import itertools
import signal
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from .fleet import HEAD, RACKS
from .night import Night
from .stolen import steal_time

# Spot nodes join after this share of the batch that the others would need alone.
EARLY = 0.1
# Longer than the default failure timeout.
PAUSE_SECONDS = 12
WANDERING_PAUSE_SECONDS = 0.5


@dataclass
class Fault:
    strike: Callable[[Night], None]
    # The most time that it may take, as a multiple of the time with no fault.
    aim: float
    # Whether it strikes half the night on half the nodes, of which only the batch is compared.
    is_halved: bool = False


def nothing(night: Night) -> None:
    pass


def lose_machine(night: Night) -> None:
    night.sleep(night.healthy["busiest_at"])
    night.fleet.lose(night.fleet.machines()[1:2])


def lose_machine_in_load(night: Night) -> None:
    night.sleep(night.healthy["load_seconds"] * 0.7)
    night.fleet.lose(night.fleet.machines()[1:2])


def restart_machine(night: Night) -> None:
    night.sleep(night.healthy["busiest_at"])
    night.fleet.restart(night.fleet.machines()[1], signal.SIGKILL, after=5)


def pause(night: Night, name: str, seconds: float) -> None:
    night.fleet.send([name], signal.SIGSTOP)
    night.is_over.wait(seconds)
    night.fleet.send([name], signal.SIGCONT)


def pause_machine(night: Night) -> None:
    night.sleep(night.healthy["busiest_at"])
    pause(night, night.fleet.machines()[1], PAUSE_SECONDS)


def pause_each_in_turn(night: Night) -> None:
    """For half of all the time some machine is paused."""
    for name in itertools.cycle(night.fleet.machines()):
        if night.is_over.wait(WANDERING_PAUSE_SECONDS):
            return
        pause(night, name, WANDERING_PAUSE_SECONDS)


def lose_rack(night: Night) -> None:
    night.sleep(night.healthy["seconds"] / 2)
    night.fleet.lose(night.fleet.machines()[: night.fleet.shape.nodes // RACKS])


def restart_machines(night: Night) -> None:
    # Every third, so that one restart after another goes round the racks.
    for name in itertools.islice(itertools.cycle(night.fleet.machines()), 0, None, 3):
        if night.is_over.wait(night.restart_every):
            return
        night.fleet.restart(name, signal.SIGKILL)


def restart_in_turn(night: Night, pauses: float) -> None:
    """The coordinator goes first, and each node once the last is back. `pauses` is a share of the night."""
    names = [HEAD, *night.fleet.machines()]
    night.sleep(night.healthy["seconds"] * (1 - pauses) / 2)
    for name in names:
        # The jobs may end before the restart does. Their answers are checked after it.
        night.is_over.wait(night.healthy["seconds"] * pauses / len(names))
        night.fleet.restart(name, signal.SIGTERM)
        night.fleet.await_return(name)


def add_spot_nodes(night: Night) -> None:
    night.is_loaded.wait()
    night.sleep(night.healthy["batch_seconds"] * EARLY)
    night.fleet.add_spot_nodes()


def add_and_lose_spot_nodes(night: Night) -> None:
    """They go halfway through the batch that they are meant to bring about."""
    add_spot_nodes(night)
    night.sleep(night.healthy["batch_seconds"] * (FAULTS["spot"].aim / 2 - EARLY))
    night.fleet.lose(night.fleet.machines()[night.fleet.shape.nodes :])


FAULTS = {
    "machine": Fault(lose_machine, 1.15),
    "machine-in-load": Fault(lose_machine_in_load, 1.15),
    "restart": Fault(restart_machine, 1.15),
    "pause": Fault(pause_machine, 1.15),
    "wandering": Fault(pause_each_in_turn, 2),
    "stolen": Fault(steal_time, 3),
    "rack": Fault(lose_rack, 1.5),
    "restarts": Fault(restart_machines, 2),
    "rolling": Fault(partial(restart_in_turn, pauses=0), 1.5),
    "rolling-slowly": Fault(partial(restart_in_turn, pauses=0.5), 1.5),
    "spot": Fault(add_spot_nodes, 0.75, is_halved=True),
    "spot-lost": Fault(add_and_lose_spot_nodes, 1.1, is_halved=True),
}
