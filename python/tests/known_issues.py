"""What the tests of open bugs share.

Such a test asserts what is promised, and is expected to fail at an assertion. Any other exception is a fault
of its set-up, and fails the run. So does a test that passes: remove its mark, and its line in the README.
"""

import contextlib
import re
from collections.abc import Iterator
from pathlib import Path

import pytest

import phantom

JOURNAL = Path(__file__).parents[2] / "journal/bugs"


def known_issue(name: str) -> pytest.MarkDecorator:
    """Marks the test of the bug that `journal/bugs/NAME.md` describes."""
    require((JOURNAL / f"{name}.md").exists(), f"the journal has no {name}")
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=name)


def require(condition: object, otherwise: str) -> None:
    """Checks the set-up, which an assertion cannot, since that would pass for the bug."""
    if not condition:
        raise RuntimeError(otherwise)


@contextlib.contextmanager
def may_be_refused(cause: str) -> Iterator[None]:
    """Accepts a refusal in place of the right answer, if its message matches `cause`."""
    try:
        yield
    except phantom.PhantomError as error:
        if not re.search(cause, str(error)):
            raise


@contextlib.contextmanager
def must_not_fail_with(message: str) -> Iterator[None]:
    """Turns the one failure that is the bug into a failed assertion."""
    try:
        yield
    except phantom.PhantomError as error:
        if re.search(message, str(error)):
            raise AssertionError(f"sound work failed: {error}") from error
        raise


def column(job: phantom.Job, name: str = "id") -> list[object]:
    """A column of a job's result, in order of id."""
    return list(job.to_arrow().sort_by("id")[name].to_pylist())
