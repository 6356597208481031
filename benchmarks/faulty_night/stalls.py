"""Finds the longest time for which a night's work got no further than it had been before."""

import math
import time
from collections.abc import Callable, Hashable
from contextlib import suppress
from threading import Event

from .fleet import Fleet

POLL_SECONDS = 0.25

Marks = dict[Hashable, float]


def of_loads(fleet: Fleet) -> Marks:
    return {load["name"]: load["progress"] for load in fleet.ask("loads")}


def of_jobs(fleet: Fleet) -> Marks:
    return {job["id"]: math.inf if job["state"] == "done" else job["superstep"] for job in fleet.ask("jobs")}


def longest(marks: Callable[[], Marks], is_over: Event) -> float:
    """In seconds, from now until `is_over`. Work that is done again after a fault counts as a stall."""
    records: Marks = {}
    advanced_at = time.monotonic()
    stall = 0.0
    while not is_over.wait(POLL_SECONDS):
        # A listing fails while there is no leader.
        with suppress(RuntimeError):
            if passed := {key: mark for key, mark in marks().items() if mark > records.get(key, 0)}:
                records |= passed
                stall = max(stall, time.monotonic() - advanced_at)
                advanced_at = time.monotonic()
    return max(stall, time.monotonic() - advanced_at)
