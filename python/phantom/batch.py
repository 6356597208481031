"""Jobs that were submitted together, and their results as one table."""

from __future__ import annotations

import contextlib
import os
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import pyarrow as pa
import pyarrow.parquet as pq

from . import _html, _tables
from ._command import Command, StrPath
from .errors import Conflict, InvalidInput, JobFailed, NotFound, NotInBatch
from .jobs import Job, JobStatus, _poll, _statuses
from .options import column_list, listed

if TYPE_CHECKING:
    import pandas


class Batch(Mapping[str, Job]):
    """Jobs that were submitted together, by name. A bad one fails alone."""

    def __init__(self, command: Command, batch: Mapping[str, Any]) -> None:
        self._command = command
        self._jobs = {job["name"]: Job(command, JobStatus._from_json(job)) for job in batch["jobs"]}
        self.id: int = batch["id"]
        # It may then have lost jobs whose names it never knew.
        self._is_looked_up = "removed" not in batch

    def __repr__(self) -> str:
        return f"<phantom.Batch {self.id} of {len(self)} jobs>"

    def _repr_html_(self) -> str:
        return _html.table(map(_html.summary, self.status()), f"Batch {self.id}")

    def __getitem__(self, name: str) -> Job:
        if not isinstance(name, str) or name not in self._jobs:
            raise NotInBatch(f"batch {self.id} has no job named {name!r}")
        return self._jobs[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._jobs)

    def __len__(self) -> int:
        return len(self._jobs)

    def status(self) -> list[JobStatus]:
        """Asks how far each job has come."""
        known = next(iter(self._jobs.values()))._status
        return _html.Listing(_statuses(self._command("jobs", batch=self.id), known))

    def wait(
        self, timeout: float | None = None, progress: Callable[[list[JobStatus]], object] | None = None
    ) -> Batch:
        """Waits for every job to end, and then raises for the first that has no result, if any."""
        statuses = _poll(self.status, lambda jobs: all(job.ended for job in jobs), timeout, progress)
        for status in statuses:
            status._raise_if_unsuccessful()
        if removed := self._jobs.keys() - {status.name for status in statuses}:
            raise NotFound(f"job {min(removed)!r} of batch {self.id} has been removed")
        if self._is_looked_up and any(
            it["id"] == self.id and it["removed"] for it in self._command("batches")
        ):
            raise NotFound(f"some jobs of batch {self.id} have been removed")
        return self

    def to_arrow(
        self, names: str | Iterable[str] | None = None, *, with_columns: str | Sequence[str] = ()
    ) -> pa.Table:
        """Waits, then joins the results of all its jobs, or of those with these `names`, into one table.

        It has a row for each vertex that is in any of them, by ascending `id`. The columns are those of a
        joined export: `<name>_<column>`, NULL where the job has no row, or a boolean `<name>` for ids alone.
        """
        chosen = list(self) if names is None else listed(names)
        if by_row := [name for name in chosen if self[name]._status.algorithm == "rows"]:
            raise InvalidInput(
                f"job {by_row[0]!r} is of `rows` and has no row for a vertex, so it cannot be joined; "
                "fetch it by itself, and give the `names` of the others"
            )
        if names is None:
            with tempfile.TemporaryDirectory(prefix="phantom-results-") as folder:
                self.save(folder)
                results = {name: pq.read_table(os.path.join(folder, name)) for name in self}
        else:
            results = {name: self[name].to_arrow() for name in chosen}
        if not results:
            raise InvalidInput("give the name of at least one job")
        ids = _tables.all_ids(results.values())
        columns = [
            ("id", ids),
            *(it for name in results for it in _tables.joined_columns(name, results[name], ids)),
        ]
        if properties := listed(with_columns):
            # Often the largest result has every vertex, and then no other is fetched again.
            found: list[pa.Table] = []
            # A job that has a column of such a name cannot be fetched with the property, so it comes last.
            clashes = {name for name, it in results.items() if set(it.column_names) & set(properties)}
            for name in sorted(results, key=lambda name: (name in clashes, -results[name].num_rows)):
                found.append(self[name].to_arrow(with_columns=properties).select(["id", *properties]))
                if len(_tables.all_ids(found)) == len(ids):
                    break
            aligned = _tables.aligned(pa.concat_tables(found), ids)
            columns += [(name, aligned[name]) for name in properties]
        return _tables.from_columns(columns)

    def to_pandas(
        self, names: str | Iterable[str] | None = None, *, with_columns: str | Sequence[str] = ()
    ) -> pandas.DataFrame:
        """As `to_arrow`, as a pandas frame. Integers other than `id` are `Int64`, exact beside NULLs."""
        return self.to_arrow(names, with_columns=with_columns).to_pandas()

    def save(self, out: StrPath, *, with_columns: str | Sequence[str] = (), replace: bool = False) -> None:
        """Waits, then downloads each result to `out/<name>/`. After that it raises if a job has none.

        An earlier table there refuses it, unless that is to be deleted with `replace`.
        """
        with contextlib.suppress(JobFailed):
            self.wait()
        try:
            self._command(
                "result", batch=self.id, out=out, replace=replace, **{"with": column_list(with_columns)}
            )
        except Conflict:
            # This says which job has no result, and why.
            self.wait()
            raise

    def export(
        self,
        to: StrPath,
        *,
        join: bool = False,
        with_columns: str | Sequence[str] = (),
        replace: bool = False,
    ) -> None:
        """Has the nodes write each result to `to/<name>/` as its job ends, on a shared disk or a bucket.

        With `join` they write one table into `to`, with a row for every vertex and every job's columns.
        `_SUCCESS` is written last in each folder, and calling this again is safe. `replace` is as for `save`.
        """
        self._command(
            "export",
            batch=self._checked_id(),
            to=to,
            join=join,
            replace=replace,
            **{"with": column_list(with_columns)},
        )

    def cancel(self) -> None:
        """Cancels the jobs that have not ended."""
        self._command("cancel", batch=self._checked_id())

    def rerun(self) -> Batch:
        """Queues again the jobs that failed, were cancelled or lost their output."""
        self._command("rerun", batch=self._checked_id())
        return self

    def remove(self) -> None:
        """Deletes its jobs and their results from the cluster, once they have ended."""
        self._command("rm", batch=self._checked_id())

    def report(self) -> dict[str, Any]:
        """What the batch has cost so far, as `phantom report --json` gives it."""
        return dict(self._command("report", batch=self._checked_id()))

    def _checked_id(self) -> int:
        """Its id, unless that now names another batch."""
        self.status()
        return self.id
