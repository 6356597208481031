"""Wall clocks that step. Results are kept for half a day, so one that vanishes was deleted too soon."""

import time
from contextlib import contextmanager

from ..present import present
from .fault import Target, together
from .processes import killed

DAY = 86_400


def step_clock(target: Target):
    return target.machine.clock.stepped(target.random.choice([-DAY, DAY]))


@contextmanager
def step_clocks_and_leader(target: Target):
    """The next leader's clock is two days ahead of the last one's, or behind it."""
    step = target.random.choice([-DAY, DAY])
    with target.machine.clock.stepped(step):
        target.workload.witness()
        with together(*(machine.clock.stepped(-step) for machine in target.rest)):
            with killed([present(target.machine.coordinator)]):
                target.workload.witness()
                time.sleep(5)
                yield
