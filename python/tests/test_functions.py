"""Functions, `CASE` and arithmetic on times keep the vertices that DuckDB's do, in jobs and in `verify`."""

import random
from datetime import date, datetime
from pathlib import Path

import pyarrow as pa
import pytest
from test_expressions import accounts, check_filters

import phantom


class Expressions:
    """Draws filters. DuckDB needs the words in «marks» for the same meaning."""

    def __init__(self, seed: int) -> None:
        self.draw = random.Random(seed)

    def of(self, kind: str, depth: int) -> str:
        leaves, forms = FORMS[kind]
        form = self.draw.choice(forms if depth > 0 and self.draw.random() < 0.85 else leaves)
        if depth > 0 and self.draw.random() < 0.25:
            form = self.draw.choice(CHOICES).replace("any", kind)
        first, *rest = form.split("{")
        return first + "".join(self.of(it.split("}")[0], depth - 1) + it.split("}")[1] for it in rest)


CHOICES = [
    "CASE WHEN {truth} THEN {any} END",
    "CASE WHEN {truth} THEN {any} WHEN {truth} THEN {any} ELSE {any} END",
    "CASE n WHEN 1 THEN {any} WHEN 2 THEN {any} ELSE {any} END",
    "least({any}, {any})",
    "greatest({any}, {any}, {any})",
    "coalesce({any}, {any})",
]
FORMS = {
    "whole": (["n", "n", "0", "2", "7"], ["({whole} % {whole})", "({whole} - {whole})", "({day} - {day})"]),
    "number": (
        ["n", "x", "f", "d", "0.3", "2"],
        [
            "{whole}",
            "({number} + {number})",
            "({number} % {number})",
            "«try»(ln({number}))",
            "«try»(sqrt({number}))",
            "exp(least({number}, 3))",
            "«epoch»({time} - {time})",
            "«epoch»({time} - {day})",
        ],
    ),
    "day": (["opened", "closed", "DATE '2026-03-01'"], ["({day} + ({whole})«::INT»)", "({day} - 1)"]),
    "time": (
        ["seen", "TIMESTAMP '2026-03-01 12:00:00'"],
        [
            "({day} + INTERVAL 12 HOUR)",
            "(INTERVAL '1 day' + {time})",
            "({time} - INTERVAL ({whole}) MINUTE + INTERVAL 30 SECONDS)",
            "coalesce({day}, {time})",
        ],
    ),
    "text": (["town", "town", "'Ely'", "'a t'", "''"], ["town"]),
    "truth": (
        ["(n > 0)", "(x IS NULL)", "(d < 0.2)"],
        [
            *(f"({{{kind}}} {by} {{{kind}}})" for kind in ["number", "whole", "day", "time"] for by in "<="),
            "({number} >= {number})",
            "({day} <= {time})",
            "({number} IS NULL)",
            "({text} = {text})",
            "starts_with({text}, {text})",
            "(NOT {truth})",
        ],
    ),
}


@pytest.mark.parametrize("seed", [1, 2])
def test_random_functions_keep_the_vertices_that_duckdb_does(
    cluster: phantom.Cluster, name: str, tmp_path: Path, seed: int
) -> None:
    expressions = Expressions(seed)
    days = [date(2026, 2, 28), date(2026, 3, 1), date(2026, 3, 2), date(1969, 12, 31), None]
    times = [datetime(2026, 3, 1), datetime(2026, 3, 1, 12), datetime(2026, 3, 2, 0, 0, 0, 500_000), None]
    vertices = accounts(expressions.draw, 400)
    for column, values in [("opened", days), ("closed", days), ("seen", times)]:
        vertices = vertices.append_column(column, pa.array(expressions.draw.choices(values, k=400)))
    check_filters(cluster, name, tmp_path, vertices, [expressions.of("truth", 3) for _ in range(400)])


def test_functions_read_both_ends_of_a_row_and_its_columns(cluster: phantom.Cluster, name: str) -> None:
    paid = [datetime(2026, 3, 1, 6), datetime(2026, 3, 4), datetime(2026, 3, 4)]
    edges = {"src": ["a", "a", "a"], "dst": ["b", "c", "device:1"], "ts": paid, "amount": [10, 25, 7]}
    opened = [date(2026, 2, 1), date(2026, 3, 1), date(2026, 3, 2), None]
    vertices = {"id": ["a", "b", "c", "device:1"], "opened": opened, "hours": [7, None, 1, 1]}
    values = {
        "age": "sum(ts - other.opened)",
        "younger": "sum(other.opened - self.opened)",
        "early": "sum(CASE WHEN ts < other.opened + INTERVAL (self.hours) HOUR THEN amount ELSE 1 END)",
        "capped": "sum(least(amount, other.hours, self.hours))",
    }
    graph = cluster.load(name, edges, vertices, edge_columns="ts,amount")
    job = graph.aggregate(values, edge_where="NOT starts_with(dst, 'device:')")
    row = job.to_arrow().sort_by("id").to_pylist()[0]
    assert row == {"id": "a", "age": 54 * 3600, "younger": 28 + 29, "early": 11, "capped": 8}
