"""Each rule of the checker, seen to object to a small record that breaks it."""

import json

import pytest

from . import promises
from .history import History


def job(**fields):
    usual = {"id": 1, "name": "b0-0", "state": "done", "rows": 5, "error": None, "stored_on": ["m0", "m1"]}
    return usual | {"checkpointed_superstep": None, "resumed_from": []} | fields


def seen(**fields):
    return {"event": "watch", "reply": [job(**fields)], "gone": []}


def result(digest="a", exit=0, **fields):
    call = {"event": "result", "arguments": ["1"], "job": "b0-0", "reply": {}, "exit": exit}
    return call | {"files": {"_SUCCESS": "empty", "result.parquet": digest}} | fields


def load(edges):
    reply = {"vertices": 5, "edges": edges, "repeated_edges": 0, "self_loops": 0}
    return {"event": "load", "graph": "g", "exit": 0, "reply": reply}


def copies(*holders):
    answers = [{"machine": m, "status": 200, "digest": "a"} for m in holders]
    return {"event": "copies", "job": "b0-0", "blob": "part", "answers": answers}


def killed(machine):
    return {"event": "fault", "kind": "kill_machine", "machines": [machine]}


def misused_key(status):
    return {"event": "misused key", "key": "b0", "status": status}


def last_listing(*jobs):
    return {"event": "jobs", "final": True, "exit": 0, "reply": list(jobs)}


def breaches(promise, events, folder):
    opening = [
        {"event": "loading", "graph": "g", "dataset": "d"},
        {"event": "batch", "key": "b0", "graph": "g", "jobs": [{"name": "b0-0", "algorithm": "cc"}]},
    ]
    lines = [json.dumps({"start": t, "end": t + 0.5} | event) for t, event in enumerate(opening + events)]
    (folder / "record.jsonl").write_text("\n".join(lines))
    return list(promise(History(None, folder)))


CHECKPOINTED = seen(state="running", checkpointed_superstep=8)
DRAINING = {"event": "fault", "kind": "drain_node", "machines": ["m1"]}
BLAMED = seen(state="failed", error="it crashed its nodes")
FAILED = seen(state="failed", error="too few machines")


@pytest.mark.parametrize(
    "promise, kept, broken",
    [
        (promises.downloads_are_whole_or_absent, [result()], [result(exit=1)]),
        (promises.done_means_on_two_machines, [copies("m0", "m1")], [copies("m2", "m2")]),
        (promises.done_means_on_two_machines, [seen()], [seen(stored_on=["m0"])]),
        (promises.acknowledged_output_is_never_lost_or_changed, [result()] * 2, [result(), result("b")]),
        (promises.acknowledged_output_is_never_lost_or_changed, [seen()], [killed("m0"), seen(error="lost")]),
        (promises.a_job_that_has_ended_stays_so, [CHECKPOINTED, seen()], [seen(), CHECKPOINTED]),
        (promises.what_was_accepted_stays_until_removed, [last_listing(job())], [seen(), last_listing()]),
        (promises.a_repeated_submission_runs_once, [seen(), seen()], [seen(), seen(id=2)]),
        (promises.a_repeated_submission_runs_once, [misused_key(409)], [misused_key(200)]),
        (
            promises.jobs_resume_from_their_last_checkpoint,
            [CHECKPOINTED, killed("m0"), seen(resumed_from=[8])],
            [CHECKPOINTED, killed("m0"), seen(resumed_from=[4])],
        ),
        (
            promises.jobs_resume_from_their_last_checkpoint,
            [CHECKPOINTED, killed("m0"), CHECKPOINTED],
            [CHECKPOINTED, killed("m0"), seen(state="running")],
        ),
        (promises.a_load_is_whole, [load(9), load(9)], [load(9), load(8)]),
        (promises.nothing_fails_without_cause, [killed("m0"), killed("m1"), FAILED], [killed("m0"), FAILED]),
        (promises.nothing_fails_without_cause, [DRAINING], [DRAINING, killed("m0"), FAILED]),
        (promises.nothing_fails_without_cause, [], [killed("m0"), killed("m1"), BLAMED]),
        (promises.a_loss_beyond_the_bounds_is_admitted_and_mended, [result()], [result(expect="lost")]),
        (promises.nothing_is_stuck, [last_listing(job())], [last_listing(job(state="queued"))]),
    ],
)
def test_the_checker_tells_a_broken_promise_from_a_kept_one(promise, kept, broken, tmp_path):
    assert not breaches(promise, kept, tmp_path)
    assert breaches(promise, broken, tmp_path)
