"""For values that only some clusters or machines have, where a fault has been aimed at one that does."""

from typing import TypeVar

T = TypeVar("T")


def present(value: T | None) -> T:
    assert value is not None, "this cluster or machine has no such part"
    return value
