"""Tables and graphs in this process's memory, as Arrow."""

import json
import numbers
import sys
from array import array
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, KeysView, Mapping, Sequence, ValuesView
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from itertools import pairwise
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from .errors import InvalidInput


def is_networkx(data: object) -> bool:
    return _is_a(data, "networkx", "Graph")


def _is_a(data: object, library: str, name: str) -> bool:
    # Nobody can hold a library's object without having imported it, so it need not be imported here.
    return library in sys.modules and isinstance(data, getattr(sys.modules[library], name))


def is_time(value: object) -> bool:
    """Whether it is a moment or a duration. NumPy's pass for integers, of some unit that is then lost."""
    return isinstance(value, date | timedelta) or any(
        _is_a(value, "numpy", it) for it in ("datetime64", "timedelta64")
    )


def refuse_table(data: object, wanted: str) -> None:
    """Raises for a table that is given as a list: going through one gives its labels, not its values."""
    if hasattr(data, "columns") or getattr(data, "ndim", 1) > 1:
        raise InvalidInput(f"a {type(data).__name__} cannot be a list of {wanted}; give one of its columns")


def to_arrow(data: Any) -> pa.Table:
    """An Arrow table, a pandas or Polars frame, a dict of columns, or any source of an Arrow stream."""
    try:
        if _is_a(data, "pandas", "DataFrame"):
            data = data.copy(deep=False)
            for position, (_, values) in enumerate(list(data.items())):
                if (exact := _exact_column(values)) is not values:
                    # NumPy's types would make floats of integers beside a missing value.
                    held = sys.modules["pandas"].arrays.ArrowExtensionArray(pa.array(exact, from_pandas=True))
                    data.isetitem(position, held)
            # An index with a name, such as `id`, is a column; one without is only pandas' row numbers.
            table = pa.Table.from_pandas(data, preserve_index=any(data.index.names))
        elif _is_a(data, "polars", "DataFrame"):
            table = pa.table({column.name: _exact_column(column) for column in data})
        elif isinstance(data, Mapping):
            table = pa.table({name: _exact_column(values) for name, values in _in_row_order(data).items()})
        else:
            table = data.to_arrow() if hasattr(data, "to_arrow") else pa.table(data)
    except (TypeError, ValueError, OverflowError, NotImplementedError) as error:
        raise InvalidInput(f"cannot read a {type(data).__name__} as a table: {error}") from error
    return table


def write_parquet(data: Any, path: Path) -> None:
    try:
        pq.write_table(_with_uuid_categories_as_text(to_arrow(data)), path)
    except (pa.ArrowException, OSError) as error:
        # Arrow refuses some types with an OSError that has no number.
        if getattr(error, "errno", None) is not None:
            raise
        raise InvalidInput(f"a column cannot be sent to the cluster; convert or drop it: {error}") from error


def _with_uuid_categories_as_text(table: pa.Table) -> pa.Table:
    """Arrow writes no rows of a dictionary of UUIDs to Parquet. A load makes text of UUIDs anyway."""

    def as_text(chunk: pa.DictionaryArray) -> pa.DictionaryArray:
        texts = pa.array([it and str(it) for it in chunk.dictionary.to_pylist()], pa.string())
        return pa.DictionaryArray.from_arrays(chunk.indices, texts, ordered=chunk.type.ordered)

    for position, field in enumerate(table.schema):
        held = field.type
        if pa.types.is_dictionary(held) and getattr(held.value_type, "extension_name", None) == "arrow.uuid":
            texts = pa.dictionary(held.index_type, pa.string(), held.ordered)
            column = pa.chunked_array(map(as_text, table.column(position).chunks), texts)
            table = table.set_column(position, field.name, column)
    return table


def _in_row_order(columns: Mapping[Any, Any]) -> Mapping[Any, Any]:
    """Columns as sequences. In pandas' `to_dict()` each maps the labels of rows to their values."""
    if all(isinstance(values, Mapping) for values in columns.values()):
        labels = dict.fromkeys(label for values in columns.values() for label in values)
        return {name: [values.get(label) for label in labels] for name, values in columns.items()}
    for name, values in columns.items():
        if isinstance(values, Mapping | set | frozenset | str | bytes | bytearray):
            raise TypeError(f"the column `{name}` is a {type(values).__name__}; give a list of its values")
    indexes = {name: it.index for name, it in columns.items() if _is_a(it, "pandas", "Series")}
    for (one, labels), (other, other_labels) in pairwise(indexes.items()):
        if not labels.equals(other_labels):
            raise ValueError(
                f"`{one}` and `{other}` have other labels, or their labels in different orders; give a "
                "DataFrame to match their rows by label, or lists to match them by position"
            )
    return columns


def _may_mark_missing(kind: type) -> bool:
    is_fractional = issubclass(kind, numbers.Real | Decimal) and not issubclass(kind, numbers.Integral)
    return is_fractional or kind.__name__ in ("NAType", "NaTType")


def _is_missing(mark: Any) -> bool:
    return type(mark).__name__ == "NAType" or bool(mark != mark)


def _in_single_units(times: Any) -> Any:
    """Arrow would take NumPy's counts of ten seconds for seconds."""
    unit, count = sys.modules["numpy"].datetime_data(times.dtype)
    return times if count == 1 else times.astype(f"{times.dtype.kind}8[{unit}]")


def _exact_column(values: Any) -> Any:
    """A column that Arrow reads whole. Of a list of times it would keep microseconds, or only the days."""
    if _is_a(values, "polars", "Series"):
        # Of Python's objects, such as UUIDs, Polars would give Arrow the addresses.
        return (
            _exact_column(values.to_list())
            if values.dtype == sys.modules["polars"].Object
            else values.to_arrow()
        )
    if isinstance(values, Iterator | KeysView | ValuesView | deque | array):
        values = list(values)
    if type(values).__name__ in ("NumpyExtensionArray", "PandasArray"):
        values = values.to_numpy()
    if _is_a(values, "numpy", "ndarray") and values.dtype.kind in "mM":
        return _in_single_units(values)
    if _is_a(values, "numpy", "ndarray") and values.dtype.kind == "f":
        # Beside a mask, Arrow would keep a NaN.
        return pa.array(values.filled(float("nan")) if hasattr(values, "mask") else values, from_pandas=True)
    if not isinstance(values, list | tuple) and getattr(values, "dtype", None) != "object":
        return values
    types = set(map(type, values))
    # To Arrow, pandas' NaN would be above every number, and its NaT the year 1.
    marks = set(filter(_may_mark_missing, types))
    if marks and any(type(it) in marks and _is_missing(it) for it in values):
        return _exact_column([None if type(it) in marks and _is_missing(it) else it for it in values])
    if any(issubclass(it, date | timedelta) for it in types) and any(
        issubclass(it, numbers.Number) for it in types
    ):
        # Arrow would take the numbers for days or microseconds.
        raise InvalidInput("a column has numbers among its times; give all of them as one or the other")
    if any(it.__name__ in ("datetime64", "timedelta64") for it in types):
        values = [
            _in_single_units(it) if hasattr(it, "dtype") and it.dtype.kind in "mM" else it for it in values
        ]
    # Arrow drops the fraction of such a float among integers.
    if "numpy" in sys.modules and (half := sys.modules["numpy"].float16) in types and len(types) > 1:
        return [float(it) if type(it) is half else it for it in values]
    if any(issubclass(it, datetime) for it in types):
        values = [datetime.combine(it, time()) if type(it) is date else it for it in values]
        if any(getattr(it, "nanosecond", 0) > 0 for it in values):
            return pa.array(values, pa.timestamp("ns"), from_pandas=True)
    elif any(issubclass(it, timedelta) for it in types):
        if any(getattr(it, "nanoseconds", 0) > 0 for it in values):
            return pa.array(values, pa.duration("ns"), from_pandas=True)
    return values


def from_json(rows: Sequence[Mapping[str, Any]], kinds: Mapping[str, str]) -> pa.Table:
    """The rows that a command has printed, whose columns are of these kinds."""
    readers: dict[str, tuple[pa.DataType, Callable[[Any], Any]]] = {
        "boolean": (pa.bool_(), bool),
        "integer": (pa.int64(), int),
        "float": (pa.float64(), float),
        "text": (pa.string(), str),
        "bytes": (pa.binary(), bytes.fromhex),
        "date": (pa.date32(), lambda text: _since_1970(text, timedelta(days=1))),
        "timestamp": (pa.timestamp("us", "UTC"), lambda text: _since_1970(text, timedelta(microseconds=1))),
    }

    def column(name: str) -> pa.Array:
        arrow_type, read = readers[kinds[name]]
        values = [row[name] for row in rows]
        if kinds[name] in ("date", "timestamp") and _have_usual_years(texts := pa.array(values, pa.string())):
            return texts.cast(arrow_type)
        # A decimal of over 15 significant digits is printed as its digits.
        if read is float and any(isinstance(value, str) and value[-1].isdigit() for value in values):
            return pa.array([None if value is None else Decimal(str(value)) for value in values])
        return pa.array([None if value is None else read(value) for value in values], arrow_type)

    return _with_pandas_types(pa.table({name: column(name) for name in kinds}), ids=2)


def _have_usual_years(texts: pa.Array) -> bool:
    """Whether Arrow can read all of some printed dates or times, which is far quicker."""
    return bool(pc.all(pc.match_substring_regex(texts, r"^[12]\d{3}-")).as_py())


def _since_1970(text: str, unit: timedelta) -> int:
    """A printed date or time in some unit. Python's years end at 9999, but the calendar repeats every 400."""
    text = text.removesuffix("Z")
    if text.endswith("infinity"):
        return int(text.replace("infinity", str(2**31 - 1 if unit.days else 2**63 - 1)))
    # Any other that is beyond the calendar is printed as its number.
    if text.removeprefix("-").isdigit():
        return int(text)
    year, month, rest = text.rsplit("-", 2)
    cycles, year_in_cycle = divmod(int(year) - 2000, 400)
    moment = datetime.fromisoformat(f"{2000 + year_in_cycle}-{month}-{rest}")
    return (moment - datetime(1970, 1, 1)) // unit + cycles * (timedelta(days=146_097) // unit)


def _with_pandas_types(table: pa.Table, ids: int) -> pa.Table:
    """Tells pandas, as a result's file does, to keep the integers after the `ids` exact beside a NULL."""
    held_as = {"int64": "Int64", "bool": "boolean"}
    columns = [
        {
            "name": it.name,
            "field_name": it.name,
            "pandas_type": str(it.type),
            "numpy_type": held_as[str(it.type)],
        }
        for it in list(table.schema)[ids:]
        if str(it.type) in held_as
    ]
    return table.replace_schema_metadata({"pandas": json.dumps({"index_columns": [], "columns": columns})})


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
    return _with_pandas_types(pa.table(dict(columns)), ids=1)


def is_undirected(graph: Any) -> bool:
    return not graph.is_directed()


def from_networkx(graph: Any) -> tuple[pa.Table, pa.Table, dict[str, str]]:
    """The edge and vertex tables, with attributes as columns. An undirected edge is one each way.

    An attribute may be called `src`, `dst` or `id`. The dict then says what that column of ids is called.
    """
    if all(isinstance(vertex, numbers.Integral) and not isinstance(vertex, bool) for vertex in graph):
        id_type = pa.int64()
    elif all(isinstance(vertex, str) for vertex in graph):
        id_type = pa.string()
    else:
        raise InvalidInput(
            "a graph's vertices must be all integers or all strings; see networkx.relabel_nodes"
        )
    edges = list(graph.edges(data=True))
    if is_undirected(graph):
        edges += [(dst, src, attributes) for src, dst, attributes in edges if src != dst]
    edge_table, ends = _table(["src", "dst"], id_type, edges)
    vertex_table, ids = _table(["id"], id_type, list(graph.nodes(data=True)))
    return edge_table, vertex_table, ends | ids


def isolated_nodes(graph: Any) -> list[Any]:
    return [node for node, degree in graph.degree() if degree == 0]


def with_nodes(vertices: Any, nodes: Sequence[Any], id_name: str) -> Any:
    """The same vertex table in memory, with a row of NULLs for each of these `nodes` that it lacks."""
    table = to_arrow(vertices)
    if id_name not in table.column_names:
        return table
    listed = set(table[id_name].to_pylist())
    try:
        lacking = pa.array([it for it in nodes if it not in listed]).cast(table[id_name].type)
    except pa.ArrowException as error:
        raise InvalidInput(
            f"the graph's isolated nodes are of another type than `{id_name}`: {error}"
        ) from error
    return pa.concat_tables([table, pa.table({id_name: lacking})], promote_options="default")


def _table(
    id_names: Sequence[str], id_type: pa.DataType, rows: Sequence[tuple[Any, ...]]
) -> tuple[pa.Table, dict[str, str]]:
    """Each row is its ids and then a dict of attributes. The ids whose names those take get others."""
    attributes: list[Mapping[Any, Any]] = [row[-1] for row in rows]
    names = dict.fromkeys(name for row in attributes for name in row)
    columns: dict[str, Any] = {str(name): [row.get(name) for row in attributes] for name in names}
    renamed = {}
    for position, name in enumerate(id_names):
        ids = [row[position] for row in rows]
        own = name
        while own in columns and list(map(repr, columns[own])) != list(map(repr, ids)):
            own = renamed[name] = f"node_{own}"
        try:
            columns[own] = pa.array(ids, id_type)
        except OverflowError as error:
            raise InvalidInput("an integer id must fit an int64; use strings for longer ones") from error
    return to_arrow(columns), renamed
