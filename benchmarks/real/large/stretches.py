"""Where the time of a series of barriers went.

A *stretch* lasts from the last arrival at one barrier to the last arrival at the next. Its *tail* is the part
after nine tenths of the nodes have arrived. A phase has many stretches, and its figures are their sums.
"""

from collections import Counter
from collections.abc import Callable
from math import ceil
from statistics import median

from .traces import Step

StolenShare = Callable[[int, float, float], float]
"""How much of its time a node's machine lost between two moments."""

UP_TO_90 = ("working", "no room to send", "data on its way", "waiting for others")
CAUSES = ("slower machine", "more work", "slower link")


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[ceil(share * len(values)) - 1]


def idle_share(step: Step) -> float:
    """Of the time from its arrival to its departure. In the rest it consumed what came."""
    return min(step.barrier_wait / max(step.departed - step.arrived, 1e-9), 1)


def measure(
    start: float, before: dict[int, Step], parts: dict[int, Step], stolen_share: StolenShare
) -> Counter[str]:
    """The seconds of the stretch from `start` to the barrier of `parts`. The one `before` it may be empty."""
    arrivals = {node: max(part.arrived, start) for node, part in parts.items()}
    half, most, last = (quantile(list(arrivals.values()), share) for share in (0.5, 0.9, 1))
    seconds: dict[str, float] = {"half": half - start, "90%": most - start, "last": last - start}

    def waits_until(node: int, end: float) -> tuple[float, float]:
        """For the last superstep's data, and for room to send."""
        earlier = before.get(node, Step(start, start))
        for_data = max(min(earlier.departed, end) - start, 0) * idle_share(earlier)
        share_in_time = min((end - start) / max(arrivals[node] - start, 1e-9), 1)
        return for_data, min(parts[node].send_wait * share_in_time, end - start - for_data)

    seconds |= dict.fromkeys(UP_TO_90, 0.0)
    for node, part in parts.items():
        for_data, for_room = waits_until(node, most)
        for_others = max(most - arrivals[node], 0) * idle_share(part)
        working = most - start - for_data - for_room - for_others
        for name, own in zip(UP_TO_90, (working, for_room, for_data, for_others), strict=True):
            seconds[name] += own / len(parts)

    # The tail is shared among what the last node had more of than the median one.
    on_links = {node: sum(waits_until(node, arrival)) for node, arrival in arrivals.items()}
    at_work = {node: arrival - start - on_links[node] for node, arrival in arrivals.items()}
    stolen = {node: at_work[node] * stolen_share(node, start, last) for node in parts}
    own_work = {node: at_work[node] - stolen[node] for node in parts}
    latest = max(arrivals, key=lambda node: arrivals[node])
    excess = [max(times[latest] - median(times.values()), 0) for times in (stolen, own_work, on_links)]
    for cause, more in zip(CAUSES, excess, strict=True):
        seconds[cause] = (last - most) * more / max(sum(excess), 1e-9)
    return Counter(seconds)


def measure_all(start: float, barriers: list[dict[int, Step]], stolen_share: StolenShare) -> Counter[str]:
    total: Counter[str] = Counter()
    before: dict[int, Step] = {}
    for parts in barriers:
        total.update(measure(start, before, parts, stolen_share))
        start = max(start, *(part.arrived for part in parts.values()))
        before = parts
    return total
