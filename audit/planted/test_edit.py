"""A planted bug finds its place after rewording, and never a wrong place."""

import pytest

from .edit import Edit, Outdated

WEAKEN = Edit("crate", "if $epoch < $highest { $REFUSAL }", "if false { $REFUSAL }")


def edited(folder, text: str) -> str:
    file = folder / "crate/src/any/file.rs"
    file.parent.mkdir(parents=True)
    file.write_text(text)
    WEAKEN.apply(folder)
    return file.read_text()


def test_an_edit_survives_new_names_comments_and_layout(tmp_path):
    source = "f(); if term\n  // Why.\n  < newest {\n refuse(term)\n}"
    assert edited(tmp_path, source) == "f(); if false { refuse(term) }"


@pytest.mark.parametrize("source", ["if a > b { c }", "if a < b { c } if d < e { f }"])
def test_an_edit_is_refused_unless_exactly_one_place_fits(tmp_path, source):
    with pytest.raises(Outdated):
        edited(tmp_path, source)
