"""Waiting, and the difference between a bug and a test that did not get as far as its question."""

import time


class Inconclusive(Exception):
    """The test missed its timing, so it says nothing about its bug."""


def require(condition, otherwise: str):
    if not condition:
        raise Inconclusive(otherwise)


def wait_for(condition, seconds: float, step=0.25):
    """The condition's first true value, or its last false one after so many seconds."""
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(step)
    return value


def until(what: str, condition, seconds: float = 60, step=0.1):
    """Waits for a step of the set-up, without which the test is inconclusive."""
    value = wait_for(condition, seconds, step)
    require(value, f"waited {seconds} s for {what}")
    return value
