"""A CSV file that follows RFC 4180 loads, wherever its quoted line breaks lie."""

import json

import pytest

from .rigs import Cluster, write_file

ROW_BYTES = 64
SPLIT_BYTES = 8 << 20
ROWS = 1_231_072


@pytest.mark.xfail(reason="a quoted line break across a split fails the load")
def test_one_quoted_line_break_across_a_split_loads():
    rows = [f"{number:<9},".ljust(ROW_BYTES - 1, "x") for number in range(ROWS)]
    crossing = SPLIT_BYTES // ROW_BYTES - 1
    rows[crossing] = f'{crossing},"{"y" * 60}\nLondon"'
    vertices = write_file("id,address\n" + "".join(f"{row}\n" for row in rows))

    cluster = Cluster(2)
    load = cluster.attempt(
        "load", "g", "--edges", write_file("src,dst\n1,2\n"), "--vertices", vertices, "--json"
    )
    assert load.returncode == 0, load.stderr[-200:]
    assert json.loads(load.stdout)["vertices"] == ROWS, f"the load gave {load.stdout}"
