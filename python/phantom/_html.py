"""Tables for a notebook. Names and values come from other users, so all are escaped."""

import html
from collections.abc import Iterable, Mapping
from datetime import datetime, timezone
from typing import Any, TypeVar

_T = TypeVar("_T")

MOST_ROWS = 200
LONGEST_CELL = 300


def table(rows: Iterable[Mapping[str, Any]], caption: str = "") -> str:
    records = list(rows)
    names = dict.fromkeys(name for row in records[:MOST_ROWS] for name in row)
    if not 0 < len(records) <= MOST_ROWS:
        caption += f" (the first {MOST_ROWS} of {len(records):,})" if records else " (none)"
    head = "".join(f"<th>{html.escape(name)}</th>" for name in names)
    lines = ("".join(f"<td>{_cell(row.get(name))}</td>" for name in names) for row in records[:MOST_ROWS])
    body = "".join(f"<tr>{line}</tr>" for line in lines)
    title = f"<caption>{html.escape(caption.strip())}</caption>"
    return f'<table class="dataframe">{title}<thead><tr>{head}</tr></thead><tbody>{body}</tbody></table>'


def _cell(value: object) -> str:
    text = "" if value is None else str(value)
    return html.escape(text if len(text) <= LONGEST_CELL else text[:LONGEST_CELL] + "…")


def summary(item: Any) -> dict[str, Any]:
    """The row for one of the API's records, or for an object that has a `_summary`."""

    def shown(name: str, value: Any) -> Any:
        return (
            datetime.fromtimestamp(value // 1000, timezone.utc) if name.endswith("_at") and value else value
        )

    record = item if isinstance(item, dict) else item._summary()
    return {name: shown(name, value) for name, value in record.items()}


class Listing(list[_T]):
    """A list that a notebook shows as a table."""

    def _repr_html_(self) -> str:
        return table(map(summary, self))


class ByName(dict[str, _T]):
    """A dict that a notebook shows as a table of its values."""

    def _repr_html_(self) -> str:
        return table(map(summary, self.values()))
