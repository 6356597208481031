"""A result is right only if all its slices have been checked, and their tallies add up."""

from .figures import verdicts


def tally(number, rows, fingerprint, error=None):
    whole = {"name": "a", "right_rows": 5, "right_fingerprint": "7"}
    return whole | {"slice": number, "rows": rows, "fingerprint": str(fingerprint), "error": error}


def test_only_whole_tallies_that_add_up_are_right():
    first = tally(0, 2, 2**128 - 1)
    assert verdicts([first, tally(1, 3, 8)], 2) == {"a": None}
    assert verdicts([first, first], 2) == {}
    for wrong in (tally(1, 4, 8), tally(1, 3, 9), tally(1, 3, 8, "vertex 1 is wrong")):
        assert verdicts([first, wrong], 2)["a"]
