"""Counts what a record put to the test."""

import math
from collections import Counter, defaultdict

from .groups import groups_at_once
from .history import History


def coverage(history: History) -> dict:
    """How much the record put to the test. A clean record of an idle cluster would prove nothing."""
    faults = history.faults
    last = [sightings[-1].job for sightings in history.sightings.values()]

    def during(calls: list[dict]) -> int:
        return sum(any(call["start"] < fault["start"] < call["end"] for call in calls) for fault in faults)

    resumed = Counter(job["algorithm"] for job in last if any(job["resumed_from"]))
    loads = [call["reply"] for call in history.all("load") if call["exit"] == 0]
    passes = defaultdict(list)
    for night in history.all("night"):
        if report := night["report"]:
            passes[night["dataset"]].append(report["passes"])
    slowest = sorted(history.all("outlasted"), key=lambda job: job["start"] - job["end"])
    peaks = defaultdict(list)
    for peak in history.all("peak"):
        peaks[peak["role"]].append(peak["bytes"])
    return {
        "faults": len(faults),
        "faults by kind": Counter(fault["kind"] for fault in faults),
        "faults at the leader": sum(fault["leader"] for fault in faults),
        "faults during a load": during(history.all("load")),
        "faults during a batch": during(history.all("submit")),
        "faults left until a new job ended": len(history.all("outlasted")),
        "seconds that the slowest of those jobs took": [
            [round(job["end"] - job["start"], 1), *job["kinds"]] for job in slowest[:3]
        ],
        "users' jobs that a fault was left for, and their seconds": [
            [wait["jobs"], round(wait["end"] - wait["start"], 1)] for wait in history.all("users outlasted")
        ],
        "nodes drained": sum(call["exit"] == 0 for call in history.all("drain")),
        "passes of each night": passes,
        "groups of each night": [
            night["report"]["groups"] for night in history.all("night") if night["report"]
        ],
        "groups asked for, and counted in the timeline": [
            [night["asked"], groups_at_once(history, night)]
            for night in history.all("night")
            if night["report"] and night["asked"]
        ],
        "jobs interrupted by each loss of a group": [
            len(loss["interrupted"]) for loss in history.all("group lost")
        ],
        "jobs in other groups at those losses": sum(
            len(loss["elsewhere"]) for loss in history.all("group lost")
        ),
        "seconds to name a slow machine": [
            round(each["end"] - each["start"], 1) for each in history.all("found slow")
        ],
        "loads": len(loads),
        "loads that placed communities": sum(load["by_community"] for load in loads),
        **_early_batches(history),
        "jobs": Counter(job["state"] for job in last),
        "jobs resumed from a checkpoint": resumed,
        "of those, under a fault aimed at their kernel": Counter(
            strike["algorithm"]
            for strike in history.all("kernel struck")
            for restarts in strike["restarts"]
            if any(restarts)
        ),
        "passes killed after a pause, a narrower attempt and a checkpoint": sum(
            bool(strike.get("is_aimed")) and not strike["job"]["ended_at"]
            for strike in history.all("paused then killed")
        ),
        "jobs done that used others": sum(job["state"] == "done" and bool(job.get("uses")) for job in last),
        "jobs added up from pieces": sum(job["state"] == "done" and job.get("pieces", 1) > 1 for job in last),
        "of those, resumed from a checkpoint": sum(
            job["state"] == "done" and job.get("pieces", 1) > 1 and any(job["resumed_from"]) for job in last
        ),
        "jobs done that were moved": sum(job["state"] == "done" and bool(job.get("moves")) for job in last),
        "jobs done in a shared pass beside an endless job": sum(
            (look["jobs_in_pass"] or 0) > 1 and not look["endless"]["ended_at"]
            for look in history.all("companions")
        ),
        "exports": sum(export["whole"] for export in history.all("exported")),
        "downloads by graph": Counter(
            history.dataset_asked(each.job) for each in history.downloads if each.job in history.asked
        ),
        "downloads": len(history.downloads),
        "searches for copies": len(history.all("copies")),
        "parts looked for after a power loss": len(history.all("survivors")),
        "checkpoints resumed after a power loss": len(history.all("resumed")),
        "absurd requests, by answer": Counter(str(abuse["status"]) for abuse in history.all("abuse")),
        "seconds that each turn was waited for": [round(turn["waited"], 1) for turn in history.all("turn")],
        "trespasses": len(history.all("trespass")),
        "keys and folders reused": len(history.all("reused key", "reused folder")),
        "strangers' connections": sum(siege["connections"] for siege in history.all("siege")),
        "peak MiB": {role: max(sizes) >> 20 for role, sizes in peaks.items()},
        "host": history.host_between(0, math.inf),
    }


def _early_batches(history: History) -> dict:
    looks = [look for look in history.all("early") if not look["is_loaded"]]
    ran_at = {look["key"]: look["start"] for look in reversed(looks) if look["running"]}
    loaded_at = {call["graph"]: call["end"] for call in history.all("load")}
    strikes = [
        strike
        for strike in history.all("load struck")
        if strike["start"] < loaded_at.get(history.batches[strike["key"]]["graph"], 0)
    ]
    return {
        "batches submitted during their load": len({look["key"] for look in looks}),
        "batches seen to run during their load": len(ran_at),
        "faults that struck such a load": len(strikes),
        "faults that struck such a load after a job had started": sum(
            ran_at.get(strike["key"], math.inf) < strike["start"] for strike in strikes
        ),
    }
