"""A stretch's seconds go to what the nodes did, and its tail to what held the last one up."""

from pytest import approx

from .stretches import UP_TO_90, measure_all
from .traces import Node, Step, align_clocks


def barrier(start: float, last: Step) -> dict[int, Step]:
    """Five nodes arrive a second after `start`, and four after two. They then idle until the last arrives."""
    arrivals = [start + 1] * 5 + [start + 2] * 4
    steps = [Step(at, last.departed, barrier_wait=last.departed - at) for at in arrivals]
    return dict(enumerate([*steps, last]))


def test_the_stretches_of_a_phase_add_up() -> None:
    barriers = [barrier(0, Step(4, 4)), barrier(4, Step(10, 10, send_wait=6))]
    seconds = measure_all(0, barriers, lambda *_: 0)
    assert [seconds[moment] for moment in ("half", "90%", "last")] == [2, 4, 10]
    assert [seconds[name] for name in UP_TO_90] == approx([2.8, 0.2, 0, 1])
    assert (seconds["more work"], seconds["slower link"], seconds["slower machine"]) == (2, 4, 0)


def test_stolen_time_is_not_taken_for_more_work() -> None:
    seconds = measure_all(0, [barrier(0, Step(6, 6))], lambda node, *_: 0.9 if node == 9 else 0)
    assert (seconds["slower machine"], seconds["more work"]) == (4, 0)


def test_a_clock_that_is_ahead_makes_no_node_late() -> None:
    nodes = [Node(machine) for machine in range(3)]
    for node, lead in zip(nodes, (0, 0, 0.5), strict=True):
        node.steps[2] = [Step(second + lead, second + lead) for second in range(3)]
    align_clocks(nodes)
    assert nodes[2].steps == nodes[0].steps
