"""Replays the time that hosts took from 128 real machines of 4 cores during a night.

`stolen.txt` has a line for each machine, and a digit for each second: the tenths of it that the machine lost.
The replay stops a whole process, so it is harder on short supersteps than the real loss was.
"""

import signal
import time
from pathlib import Path

from .night import Night

RECORD = Path(__file__).with_name("stolen.txt")
# The machines were nearly idle before this second.
FIRST_SECOND = 300
TICKS_A_SECOND = 100


def records(count: int) -> list[str]:
    """So many lines, spread evenly from the worst machine's on."""
    lines = sorted(RECORD.read_text().split(), key=lambda line: -sum(map(int, line)))
    return [lines[number * len(lines) // count] for number in range(count)]


def is_stolen(record: str, place: int, tick: int) -> bool:
    """A second's loss is spread over its tenths, and machines lose different ticks of each."""
    lost = int(record[(FIRST_SECOND + tick // TICKS_A_SECOND) % len(record)])
    return (tick + 3 * place) % 10 < lost


def steal_time(night: Night) -> None:
    names = night.fleet.machines()
    machines = list(enumerate(zip(names, records(len(names)), strict=True)))
    began = time.monotonic()
    stopped: set[str] = set()
    while not night.is_over.wait(1 / TICKS_A_SECOND):
        tick = int((time.monotonic() - began) * TICKS_A_SECOND)
        now = {name for place, (name, record) in machines if is_stolen(record, place, tick)}
        night.fleet.send(now - stopped, signal.SIGSTOP)
        night.fleet.send(stopped - now, signal.SIGCONT)
        stopped = now
    night.fleet.send(stopped, signal.SIGCONT)
