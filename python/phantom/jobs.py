"""Jobs: following them, and fetching their results."""

from __future__ import annotations

import contextlib
import dataclasses
import math
import numbers
import tempfile
import time
import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal, TypeVar

import pyarrow as pa
import pyarrow.parquet as pq

from . import _html, _tables
from ._command import Command, StrPath
from ._wording import in_python
from .errors import InvalidInput, JobCancelled, JobFailed, NotFound, PhantomError, TimedOut, Unavailable
from .options import Id, Rows, checked, column_list

if TYPE_CHECKING:
    import pandas
    from typing_extensions import Unpack

_T = TypeVar("_T")

FAILOVER_SECONDS = 120
"""How long a wait goes on while no coordinator answers, as on the command line."""


@dataclasses.dataclass(frozen=True)
class JobStatus:
    """A job at one moment."""

    id: int
    name: str
    batch: int
    algorithm: str
    state: Literal["queued", "running", "done", "failed", "cancelled"]
    superstep: int
    resumed_from: list[int]
    """The supersteps at which it restarted, after a failure or a move."""
    stored_on: list[str]
    rows: int | None
    error: str | None
    """Why it failed, or why it cannot start yet."""
    waiting: str | None = None
    """Why it has not started, for every job that is queued."""
    spec: Mapping[str, Any] | None = None
    """The job as it was submitted."""
    pieces: int = 1
    """Into how many pieces its sources are split. `superstep` is that of the least advanced."""
    moves: int = 0
    """How often the scheduler has stopped it to run it elsewhere."""
    converged: bool | None = None
    """Whether it reached its `tolerance` within its `iterations`, if it has one and is done."""
    submitted_at: int | None = None
    """In milliseconds since 1970. It tells the job from one with the same id in a cluster made anew."""
    progress: float | None = None
    """The share of its work that a running `cycles` job has done, from 0 to 1."""
    graph: str | None = None
    user: str | None = None
    started_at: int | None = None
    ended_at: int | None = None
    checkpointed_superstep: int | None = None
    rerun_failed: bool = False
    """Whether its output is lost, and its last rerun has given no other."""

    @property
    def ended(self) -> bool:
        return self.state not in ("queued", "running")

    @classmethod
    def _from_json(cls, job: Mapping[str, Any]) -> JobStatus:
        values: dict[str, Any] = {field.name: job.get(field.name) for field in dataclasses.fields(cls)}
        return cls(**values)

    def _summary(self) -> dict[str, Any]:
        shown = {name: getattr(self, name) for name in ("id", "name", "user", "algorithm", "state", "rows")}
        return {**shown, "why": self.error or self.waiting}

    def _raise_if_unsuccessful(self) -> None:
        if self.state == "failed" or self.rerun_failed:
            raise JobFailed(f'job "{self.name}": {in_python(self.error or "")}')
        if self.state == "cancelled":
            raise JobCancelled(f'job "{self.name}": cancelled')
        if self.converged is False:
            message = f'job "{self.name}" did not converge within its iterations; raise `iterations`'
            warnings.warn(message, RuntimeWarning, stacklevel=3)


class Job:
    """A job in the cluster. It goes on if this program stops; `Cluster.job` finds it again by `id`."""

    def __init__(self, command: Command, status: JobStatus) -> None:
        self._command = command
        self._status = status
        self.id = status.id
        self.name = status.name

    def __repr__(self) -> str:
        return f"<phantom.Job {self.id} {self.name!r}>"

    def status(self) -> JobStatus:
        """Asks how far it has come."""
        try:
            found = self._command("jobs", self.id)
        except NotFound:
            raise NotFound(f"job {self.id} has been removed") from None
        return _statuses(found, self._status)[0]

    def wait(
        self, timeout: float | None = None, progress: Callable[[JobStatus], object] | None = None
    ) -> Job:
        """Returns when its output is on two machines, or raises `JobFailed` or `TimeoutError`.

        `progress` is called whenever the status has changed.
        """
        _poll(self.status, lambda status: status.ended, timeout, progress)._raise_if_unsuccessful()
        return self

    def cancel(self) -> None:
        """Cancels it, unless it has ended."""
        self._command("cancel", self._checked_id())

    def rerun(self) -> None:
        """Queues it again after it failed, was cancelled or lost its output. Otherwise it stays as it is."""
        self._command("rerun", self._checked_id())

    def remove(self) -> None:
        """Deletes it and its result from the cluster, once it has ended."""
        self._command("rm", self._checked_id())

    def report(self) -> dict[str, Any]:
        """Its time, supersteps, bytes and memory, as `phantom report --json` gives them."""
        return dict(self._command("report", self._checked_id()))

    def save(self, out: StrPath, *, replace: bool = False, **rows: Unpack[Rows]) -> None:
        """Waits, then writes the result as Parquet to a folder or a bucket's prefix.

        The nodes can pick a few rows, in order: the `top` so many, those of some `ids`, or the `path_to` a
        vertex from a source. With `by`, the top rows are those with the greatest values in that column.
        `with_columns` adds vertex properties.
        `_SUCCESS` is written last. An earlier table in `out` refuses it. With `replace` that is deleted
        instead, even if this job fails.
        """
        top, by, ids, path_to, with_columns = map(
            checked(rows, Rows).get, ("top", "by", "ids", "path_to", "with_columns")
        )
        if by is not None and (top is None or not isinstance(by, str)):
            raise InvalidInput("`by` is the name of a column, and needs `top`")
        if isinstance(top, bool | list) or isinstance(path_to, bool | list):
            # False, or a list with nothing in it, would leave the flag out and fetch every row.
            raise InvalidInput("`top` is a number and `path_to` an id, and neither is a boolean or a list")
        if path_to is not None:
            wanted = _ids([path_to])
            if not wanted:
                raise InvalidInput(f"`path_to` is an id, and {path_to!r} is a missing value")
            path_to = wanted[0]
        if ids is not None:
            if top is not None or path_to is not None:
                raise InvalidInput("`ids` cannot be used with `top` or `path_to`")
            ids = _ids(ids)
            if not ids:
                # Without any flag, the command would fetch every row.
                top = 0
        options = {"out": out, "top": top, "id": ids, "path_to": path_to, "with": column_list(with_columns)}
        options["by"] = by
        try:
            self.wait()
        except (JobFailed, JobCancelled):
            # The command fails too, but it first removes what an earlier job left in `out`.
            with contextlib.suppress(PhantomError):
                self._command("result", self.id, replace=replace, **options)
            raise
        self._command("result", self.id, replace=replace, **options)

    def export(self, to: StrPath, *, with_columns: str | Sequence[str] = (), replace: bool = False) -> None:
        """Waits, then has the nodes write the result to `to/<name>/`, on a shared disk or a bucket."""
        self._command(
            "export", self._checked_id(), to=to, replace=replace, **{"with": column_list(with_columns)}
        )

    def to_arrow(self, **rows: Unpack[Rows]) -> pa.Table:
        """Waits, then downloads the result. The arguments are those of `save`."""
        with tempfile.TemporaryDirectory(prefix="phantom-result-") as folder:
            self.save(folder, **rows)
            return pq.read_table(folder)

    def to_pandas(self, **rows: Unpack[Rows]) -> pandas.DataFrame:
        """As `to_arrow`, as a pandas frame. Integers other than `id` are `Int64`, exact beside NULLs."""
        return self.to_arrow(**rows).to_pandas()

    def _summary(self) -> dict[str, Any]:
        return self._status._summary()

    def _repr_html_(self) -> str:
        """How it stands now, and its leading rows if it has any. It does not wait for the job."""
        status = self.status()
        has_top = status.rows and not status.error and status.algorithm != "rows"
        rows = self._command("result", self.id, top=10) if has_top else None
        return _html.table([status._summary()], "Job") + (_html.table(rows, "Top rows") if rows else "")

    def _checked_id(self) -> int:
        """Its id, unless that now names another job."""
        return self.status().id

    def _id_at(self, command: Command) -> int:
        """Its id, unless that names another job in the cluster at which `command` is aimed."""
        try:
            return Job(command, self._status)._checked_id()
        except NotFound:
            raise NotFound(
                f"job {self.id}, {self.name!r}, is another cluster's or has been removed"
            ) from None


def _ids(given: object) -> list[Id]:
    """Ids as plain values. A missing one, such as a source's `parent`, is no vertex's and is left out."""
    ids: list[Id] = []
    _tables.refuse_table(given, "ids")
    for value in [given] if isinstance(given, str | bytes) or not isinstance(given, Iterable) else given:
        if hasattr(value, "as_py"):
            value = value.as_py()
        # Among strings, pandas marks a missing value with NaN.
        is_nan = isinstance(value, float) and math.isnan(value)
        if value is None or is_nan or type(value).__name__ == "NAType":
            continue
        if isinstance(value, bool) or _tables.is_time(value) or not isinstance(value, str | numbers.Integral):
            raise InvalidInput(f"an id is an integer or a string, and {value!r} is a {type(value).__name__}")
        ids.append(value if isinstance(value, str) else int(value))
    return ids


def _statuses(listing: Iterable[Mapping[str, Any]], known: JobStatus) -> list[JobStatus]:
    """The jobs that a command has listed, which must have been submitted with a `known` one."""
    statuses = [JobStatus._from_json(job) for job in listing]
    if any(status.submitted_at != known.submitted_at for status in statuses):
        raise NotFound(f"the cluster has forgotten batch {known.batch}, and has given its ids to another")
    return statuses


def _poll(
    ask: Callable[[], _T],
    is_final: Callable[[_T], bool],
    timeout: float | None,
    progress: Callable[[_T], object] | None,
) -> _T:
    start = answered_at = time.monotonic()
    try:
        deadline = start + (math.inf if timeout is None else timeout)
    except TypeError as error:
        raise InvalidInput(f"`timeout` is a number of seconds, not a {type(timeout).__name__}") from error
    previous = None
    while True:
        try:
            answer = ask()
        except Unavailable:
            if time.monotonic() - answered_at > FAILOVER_SECONDS:
                raise
        else:
            if progress is not None and answer != previous:
                progress(answer)
            if is_final(answer):
                return answer
            previous, answered_at = answer, time.monotonic()
        now = time.monotonic()
        if now >= deadline:
            raise TimedOut(f"still not ended after {timeout} seconds; it goes on unless it is cancelled")
        # Sleeping a tenth of the time so far adds at most a tenth to any wait.
        time.sleep(min((now - start) / 10, 1.0, deadline - now))
