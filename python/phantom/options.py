"""Keyword arguments that several calls share. One that is left out, or None, has the cluster's default."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, Protocol, TypedDict

from .errors import InvalidInput

Id = int | str
Sources = Id | Iterable[Id]
Direction = Literal["out", "in", "both"]
Mirroring = Literal["partial", "none", "full", "full-records"]
Model = Literal["payments", "rmat", "chung-lu", "geometric", "hyperbolic", "chains", "rough", "lifted"]


class _Job(Protocol):
    id: int


class Scope(TypedDict, total=False):
    """Which part of a snapshot a job runs on."""

    where: str | None
    """A SQL boolean over vertex columns. The job runs on the vertices for which it is true."""
    edge_where: str | None
    """The same over edge columns, `src` and `dst`."""
    isolated: Literal["keep", "drop"] | None
    """`"drop"` leaves out the vertices that have no passing row, as if `where` had."""
    uses: Mapping[str, _Job | int] | None
    """With `{"c": job}`, any expression can read that job's result as `c.id`, `c.core` and so on."""


class ScopeWithSources(Scope, total=False):
    """The same, for an algorithm that takes sources."""

    sources_where: str | None
    """Picks the sources as `where` picks vertices."""
    missing_sources: Literal["fail", "skip"] | None
    """`"skip"` leaves out sources that are unknown or filtered out, and the report lists them."""


class Frame(TypedDict, total=False):
    """The earlier rows that an aggregate of `Graph.per_row` reads, for the row u → v."""

    of: Literal["pair", "reverse", "src_out", "src_in", "dst_out", "dst_in"]
    """The rows u → v, v → u, from u, to u, from v or to v."""
    window: int | None
    """How far back it reaches, in seconds, days or the time column's own units. By default, all the way."""


class Rows(TypedDict, total=False):
    """Which rows and columns of a result are wanted. The nodes pick the rows, so no others travel."""

    top: int | None
    """So many leading rows, in order."""
    by: str | None
    """With `top`: the column of the result whose greatest values lead."""
    ids: Iterable[Id] | None
    """The rows of these vertices, in this order."""
    path_to: Id | None
    """The path from a source to this vertex, or for `cycles` the payments of its ring."""
    with_columns: str | Sequence[str]
    """Vertex columns to add."""


class Scheduling(TypedDict, total=False):
    """How a batch is run."""

    key: str | None
    """Submitting again with the same key gives the first batch, so a retry computes nothing twice."""
    checkpoint_every: int | None
    sharing: bool
    """With False, the jobs run one by one."""
    groups: int | None
    """How many groups of nodes each hold the graph."""


class Sizing(TypedDict, total=False):
    """The machines for which a night is planned. Each is a flag of `phantom estimate`."""

    cores: int | None
    machine_memory: int | str | None
    link: str | None
    disk: int | str | None
    disk_speed: str | None
    vertex_bytes: int | str | None
    within: str | None
    """The deadline, such as `"6h"`. Without `nodes`, the answer is how many machines meet it."""
    racks: int | None
    """One of so many racks is to spare."""
    rack_size: int | None
    """One rack of so many machines is to spare."""


class Generating(TypedDict, total=False):
    """The settings of a made-up graph."""

    model: Model | None
    seed: int | None
    pad_bytes: int | None
    vertex_count: int | None
    exponent: float | None
    amounts: bool


class Reading(Generating, total=False):
    """How tables are read. Each is a flag of `phantom load`."""

    src: str | Sequence[str] | None
    """Several columns, such as a bank and an account, make ids like `12:80A1`."""
    dst: str | Sequence[str] | None
    id: str | Sequence[str] | None
    edge_where: str | None
    edge_columns: str | Sequence[str]
    undirected: bool
    string_ids: bool
    types: Mapping[str, str] | None
    missing_header: str | None
    header: bool | None
    """False is `--no-header`."""
    delimiter: str | None
    comment: str | None
    quote: str | None
    escape: str | None
    null: str | Iterable[str]
    decimal_comma: bool
    date_order: str | None
    allow_empty: bool
    allow_unmatched: bool
    allow_unmarked: bool


def checked(given: Mapping[str, Any], kind: Any) -> dict[str, Any]:
    """A copy of some keyword arguments, all of which that `kind` must have."""
    if unknown := given.keys() - kind.__optional_keys__:
        raise TypeError(f"got an unexpected keyword argument {min(unknown)!r}")
    return dict(given)


def listed(names: str | Iterable[str] | None) -> list[str]:
    if names is None or isinstance(names, str):
        return [] if names is None else [names]
    if not isinstance(names, Iterable) or isinstance(names, bytes):
        raise InvalidInput(f"give a string or a list of strings, not a {type(names).__name__}")
    return list(names)


def as_dict(given: Any, what: str) -> dict[str, Any]:
    try:
        return dict(given)
    except (TypeError, ValueError) as error:
        raise InvalidInput(f"{what} must be a dict, not a {type(given).__name__}") from error


def column_list(names: str | Iterable[str] | None) -> list[str]:
    """Some columns as the command takes them. It parts a string at commas, so an item with one is quoted."""

    def spell(name: str) -> str:
        is_plain = isinstance(names, str) or not ("," in name or name.startswith('"'))
        return name if is_plain else '"' + name.replace('"', '""') + '"'

    return [spell(str(name)) for name in listed(names)]


def check_filter(edge_where: object) -> None:
    # False, or a list with nothing in it, would leave the flag out and take every edge.
    if not isinstance(edge_where, str | None):
        raise InvalidInput(f"`edge_where` is SQL in a string, not a {type(edge_where).__name__}")


def reading_flags(reading: Reading) -> dict[str, Any]:
    flags = checked(reading, Reading)
    check_filter(flags.get("edge_where"))
    for name in ("src", "dst", "id"):
        if isinstance(flags.get(name), list | tuple):
            flags[name] = ",".join(map(str, flags[name]))
    header = flags.get("header")
    types = as_dict(flags.pop("types", None) or {}, "`types`")
    flags["type"] = [f"{column}={kind}" for column, kind in types.items()]
    lists = {"edge_columns": column_list(flags.get("edge_columns")), "null": listed(flags.get("null"))}
    return {**flags, **lists, "header": bool(header), "no_header": header is not None and not header}
