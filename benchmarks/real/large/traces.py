"""Reads what a large night's machines have logged and sampled, and puts it on one clock."""

import json
from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from statistics import median
from typing import Any

Line = dict[str, Any]


@dataclass(frozen=True)
class Step:
    """One node's part in one superstep, in seconds."""

    arrived: float
    departed: float
    send_wait: float = 0.0
    barrier_wait: float = 0.0


@dataclass
class Node:
    machine: int
    marks: dict[str, float] = field(default_factory=dict)
    """When it last logged each message."""
    began: dict[int, float] = field(default_factory=dict)
    """When it was ready for the first superstep of each exchange."""
    steps: dict[int, list[Step]] = field(default_factory=lambda: defaultdict(list))

    def set_clock_back(self, seconds: float) -> None:
        self.marks = {message: time - seconds for message, time in self.marks.items()}
        self.began = {exchange: time - seconds for exchange, time in self.began.items()}
        for steps in self.steps.values():
            steps[:] = [
                Step(step.arrived - seconds, step.departed - seconds, step.send_wait, step.barrier_wait)
                for step in steps
            ]


def read_log(path: Path) -> list[Line]:
    """The whole lines of a log, each with its `time` in seconds."""
    texts = path.read_text().splitlines(keepends=True)
    lines = [json.loads(text) for text in texts if text.startswith("{") and text.endswith("}\n")]
    return [line | {"time": datetime.fromisoformat(line["timestamp"]).timestamp()} for line in lines]


def read_node(path: Path, machine: int) -> Node:
    node = Node(machine)
    for line in read_log(path):
        if line["message"] == "supersteps begin":
            node.began.setdefault(line["exchange"], line["time"])
        elif line["message"] == "supersteps have ended":
            for end, since_arrival, send_wait, barrier_wait, _ in json.loads(line["supersteps"]):
                step = Step((end - since_arrival) / 1e6, end / 1e6, send_wait / 1e6, barrier_wait / 1e6)
                node.steps[line["exchange"]].append(step)
        else:
            node.marks[line["message"]] = line["time"]
    return node


def supersteps(nodes: list[Node], exchange: int) -> list[dict[int, Step]]:
    """Each superstep that all of an exchange's members ended, with their parts by their place in `nodes`."""
    members = {number: node.steps[exchange] for number, node in enumerate(nodes) if node.steps.get(exchange)}
    return [dict(zip(members, parts, strict=True)) for parts in zip(*members.values(), strict=False)]


def align_clocks(nodes: list[Node]) -> None:
    """Most supersteps are thin, so a node that always seems to leave them late has a clock that is ahead."""
    leads = defaultdict(list)
    for exchange in {exchange for node in nodes for exchange in node.steps}:
        for parts in supersteps(nodes, exchange):
            usual = median(part.departed for part in parts.values())
            for number, part in parts.items():
                leads[number].append(part.departed - usual)
    for number, own in leads.items():
        nodes[number].set_clock_back(median(own))


class Samples:
    """The counters that each machine has sampled once a second."""

    def __init__(self, samples: list[Line]) -> None:
        self.by_machine: dict[int, list[Line]] = defaultdict(list)
        for sample in samples:
            self.by_machine[sample["rank"]].append(sample)
        self.times = {machine: [one["time"] for one in own] for machine, own in self.by_machine.items()}

    def rise(self, machine: int, name: str, start: float, end: float) -> float:
        """By how much a counter rose between the samples that enclose this time."""
        own = self.by_machine[machine]
        first = max(bisect_right(self.times[machine], start) - 1, 0)
        last = min(bisect_left(self.times[machine], end), len(own) - 1)
        return own[last][name] - own[first][name]

    def total(self, name: str, start: float, end: float) -> float:
        return sum(self.rise(machine, name, start, end) for machine in self.by_machine)

    def stolen_share(self, machine: int, start: float, end: float) -> float:
        """Of the processor time that the machine wanted."""
        stolen = self.rise(machine, "stolen_seconds", start, end)
        return stolen / max(stolen + self.rise(machine, "machine_seconds", start, end), 1e-9)
