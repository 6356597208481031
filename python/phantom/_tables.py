"""Tables and graphs in this process's memory, as Arrow."""

import numbers
import sys
import warnings
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import date, datetime, time
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from .errors import InvalidInput


def is_networkx(data: object) -> bool:
    return _is_a(data, "networkx", "Graph")


def _is_a(data: object, library: str, name: str) -> bool:
    # Nobody can hold a library's object without having imported it, so it need not be imported here.
    return library in sys.modules and isinstance(data, getattr(sys.modules[library], name))


def refuse_table(data: object, wanted: str) -> None:
    """Raises for a table that is given as a list: going through one gives its labels, not its values."""
    if hasattr(data, "columns") or getattr(data, "ndim", 1) > 1:
        raise InvalidInput(f"a {type(data).__name__} cannot be a list of {wanted}; give one of its columns")


def to_arrow(data: Any) -> pa.Table:
    """An Arrow table, a pandas or Polars frame, a dict of columns, or any source of an Arrow stream."""
    try:
        if _is_a(data, "pandas", "DataFrame"):
            # An index with a name, such as `id`, is a column; one without is only pandas' row numbers.
            table = pa.Table.from_pandas(data, preserve_index=any(data.index.names))
        else:
            table = data.to_arrow() if hasattr(data, "to_arrow") else pa.table(data)
    except (TypeError, ValueError, OverflowError) as error:
        raise InvalidInput(f"cannot read a {type(data).__name__} as a table: {error}") from error
    return table


def from_json(rows: Sequence[Mapping[str, Any]], kinds: Mapping[str, str]) -> pa.Table:
    """The rows that a command has printed, whose columns are of these kinds."""
    readers: dict[str, tuple[pa.DataType, Callable[[Any], Any]]] = {
        "boolean": (pa.bool_(), bool),
        "integer": (pa.int64(), int),
        "float": (pa.float64(), float),
        "text": (pa.string(), str),
        "bytes": (pa.binary(), bytes.fromhex),
        "date": (pa.date32(), date.fromisoformat),
        "timestamp": (pa.timestamp("us", "UTC"), lambda text: datetime.fromisoformat(text.removesuffix("Z"))),
    }

    def column(name: str) -> pa.Array:
        arrow_type, read = readers[kinds[name]]
        return pa.array([None if row[name] is None else read(row[name]) for row in rows], arrow_type)

    return pa.table({name: column(name) for name in kinds})


def all_ids(results: Iterable[pa.Table]) -> pa.Array:
    """The ids that are in any of these, ascending."""
    return pc.unique(pa.concat_tables(result.select(["id"]) for result in results)["id"]).sort()


def aligned(result: pa.Table, ids: pa.Array) -> pa.Table:
    """A row for each of `ids`, which is all NULL if the result has none."""
    return result.take(pc.index_in(ids, value_set=result["id"]))


def joined_columns(name: str, result: pa.Table, ids: pa.Array) -> list[tuple[str, pa.ChunkedArray]]:
    """What the job of this `name` adds to a joined table with those `ids`."""
    rows = aligned(result, ids)
    return [(f"{name}_{column}", rows[column]) for column in rows.column_names[1:]] or [
        (name, rows["id"].is_valid())
    ]


def from_columns(columns: Sequence[tuple[str, Any]]) -> pa.Table:
    [(commonest, times)] = Counter(name for name, _ in columns).most_common(1)
    if times > 1:
        raise InvalidInput(f"the table would have two columns called `{commonest}`; leave one out")
    return pa.table(dict(columns))


def from_networkx(graph: Any) -> tuple[pa.Table, pa.Table]:
    """The edge and vertex tables, with attributes as columns. An undirected edge is one each way."""
    if all(isinstance(vertex, numbers.Integral) for vertex in graph):
        id_type = pa.int64()
    elif all(isinstance(vertex, str) for vertex in graph):
        id_type = pa.string()
    else:
        raise InvalidInput(
            "a graph's vertices must be all integers or all strings; see networkx.relabel_nodes"
        )
    edges = list(graph.edges(data=True))
    if not graph.is_directed():
        edges += [(dst, src, attributes) for src, dst, attributes in edges if src != dst]
    return _table(["src", "dst"], id_type, edges), _table(["id"], id_type, list(graph.nodes(data=True)))


def _table(id_names: Sequence[str], id_type: pa.DataType, rows: Sequence[tuple[Any, ...]]) -> pa.Table:
    """Each row is its ids and then a dict of attributes."""
    attributes: list[Mapping[Any, Any]] = [row[-1] for row in rows]
    names = dict.fromkeys(name for row in attributes for name in row)
    columns = {str(name): [row.get(name) for row in attributes] for name in names}
    for name, values in columns.items():
        if name in id_names:
            warnings.warn(f"the attribute `{name}` was left out; rename it to keep it", stacklevel=4)
        # Arrow goes by the first value, and would cut the later ones to their days.
        if any(isinstance(value, datetime) for value in values):
            values[:] = [datetime.combine(v, time()) if type(v) is date else v for v in values]
    try:
        ids = {name: pa.array([row[i] for row in rows], id_type) for i, name in enumerate(id_names)}
    except OverflowError as error:
        raise InvalidInput("an integer id must fit an int64; use strings for longer ones") from error
    return to_arrow(columns | ids)
