"""One method for each algorithm. Each queues a job and returns at once."""

from __future__ import annotations

import abc
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal

from .jobs import Job
from .options import Direction, Frame, Scope, ScopeWithSources, Sources, as_dict, listed

if TYPE_CHECKING:
    from typing_extensions import Unpack


class Algorithms(abc.ABC):
    """The algorithms of a `Graph`. `Scope` and `ScopeWithSources` describe the arguments that they share."""

    @abc.abstractmethod
    def _run(self, algorithm: str, scope: Scope, **parameters: Any) -> Job: ...

    def bfs(
        self,
        sources: Sources | None = None,
        *,
        max_depth: int | None = None,
        direction: Direction | None = None,
        paths: bool | None = None,
        stop_where: str | None = None,
        **scope: Unpack[ScopeWithSources],
    ) -> Job:
        """`id` and `distance` to the nearest source, for the vertices reached. `paths` adds `parent`.

        No path goes on from a vertex for which `stop_where` is true, unless it is a source.
        """
        return self._run(
            "bfs",
            scope,
            sources=sources,
            max_depth=max_depth,
            direction=direction,
            paths=paths,
            stop_where=stop_where,
        )

    def cc(self, **scope: Unpack[Scope]) -> Job:
        """`id` and weakly connected `component`, which is named by its smallest id."""
        return self._run("cc", scope)

    def scc(self, **scope: Unpack[Scope]) -> Job:
        """`id` and strongly connected `component`, which is named by its smallest id."""
        return self._run("scc", scope)

    def degree(
        self, *, weight: str | None = None, sources: Sources | None = None, **scope: Unpack[ScopeWithSources]
    ) -> Job:
        """`id`, `in_degree`, `out_degree`, `in_rows` and `out_rows`. A `weight` adds their sums.

        With `sources`, only those have a row. Rows are NULL if the load merged any, for want of edge columns.
        """
        return self._run("degree", scope, weight=weight, sources=sources)

    def triangles(self, **scope: Unpack[Scope]) -> Job:
        """`id`, its number of `triangles`, and its local clustering coefficient `lcc`."""
        return self._run("triangles", scope)

    def sssp(
        self,
        sources: Sources | None = None,
        *,
        weight: str,
        paths: bool | None = None,
        **scope: Unpack[ScopeWithSources],
    ) -> Job:
        """`id` and `distance`: the least sum of `weight` from any source, for the vertices reached.

        `paths` adds `parent`.
        """
        return self._run("sssp", scope, sources=sources, weight=weight, paths=paths)

    def temporal_reach(
        self,
        sources: Sources | None = None,
        *,
        time: str,
        max_depth: int | None = None,
        direction: Literal["out", "in"] | None = None,
        ties: bool | None = None,
        paths: bool | None = None,
        stop_where: str | None = None,
        **scope: Unpack[ScopeWithSources],
    ) -> Job:
        """`id` and `time`: the earliest end of a path in time order from a source. `paths` adds `parent`.

        For `direction="in"` it is the latest start of such a path to a source.
        """
        return self._run(
            "temporal_reach",
            scope,
            sources=sources,
            time=time,
            max_depth=max_depth,
            direction=direction,
            ties=ties,
            paths=paths,
            stop_where=stop_where,
        )

    def cycles(
        self,
        max_length: int,
        *,
        time: str | None = None,
        window: int | None = None,
        ties: bool | None = None,
        members: bool | None = None,
        sources: Sources | None = None,
        **scope: Unpack[ScopeWithSources],
    ) -> Job:
        """`id` and `length` of the shortest cycle, for each source on one. By default all are sources.

        With `members`, every vertex on any of those cycles has a row, and `origin` is the smallest source
        whose cycle passes it. With `time`, an edge column, a cycle's rows are in time order and span at most
        `window`: seconds, days or the column's own units. `to_arrow(path_to=id)` gives the rows of one cycle.
        """
        return self._run(
            "cycles",
            scope,
            max_length=max_length,
            time=time,
            window=window,
            ties=ties,
            members=members,
            sources=sources,
        )

    def kcore(self, k: int | None = None, **scope: Unpack[Scope]) -> Job:
        """The `id` of each member of the k-core; or, without `k`, `id` and `core` number for all."""
        return self._run("kcore", scope, k=k)

    def pagerank(
        self,
        *,
        damping: float | None = None,
        iterations: int | None = None,
        tolerance: float | None = None,
        direction: Direction | None = None,
        sources: Sources | None = None,
        weight: str | None = None,
        **scope: Unpack[ScopeWithSources],
    ) -> Job:
        """`id` and `rank`, personalised if there are `sources`. The defaults are 0.85 and 20.

        With a `tolerance` it stops once an iteration changes the ranks by less than that in all. It fails
        if 1,000 are not enough. If you give `iterations` and it runs out of those, waiting for it only warns.
        """
        return self._run(
            "pagerank",
            scope,
            damping=damping,
            iterations=iterations,
            tolerance=tolerance,
            direction=direction,
            sources=sources,
            weight=weight,
        )

    def betweenness(
        self,
        sources: Sources | None = None,
        *,
        samples: int | None = None,
        seed: int | None = None,
        **scope: Unpack[ScopeWithSources],
    ) -> Job:
        """`id` and `score`: Brandes' dependency, summed over `sources` or over that many `samples`."""
        return self._run("betweenness", scope, sources=sources, samples=samples, seed=seed)

    def communities(self, *, iterations: int | None = None, **scope: Unpack[Scope]) -> Job:
        """`id` and `community`, by label propagation."""
        return self._run("communities", scope, iterations=iterations)

    def leiden(
        self,
        *,
        resolution: float | None = None,
        seed: int | None = None,
        weight: str | None = None,
        start: str | None = None,
        **scope: Unpack[Scope],
    ) -> Job:
        """`id`, `community` and `label`: connected communities of high modularity.

        `start` is a column of integers to begin from, such as last night's labels, which communities inherit.
        """
        return self._run("leiden", scope, resolution=resolution, seed=seed, weight=weight, start=start)

    def aggregate(
        self,
        values: Mapping[str, str],
        *,
        direction: Direction | None = None,
        over: Literal["rows", "neighbours"] | None = None,
        sources: Sources | None = None,
        **scope: Unpack[ScopeWithSources],
    ) -> Job:
        """`id` and a column for each of the `values`, such as `{"risky": "avg(other.risk > self.risk)"}`.

        With `sources`, only those have a row.
        """
        named = as_dict(values, "`values`")
        return self._run("aggregate", scope, values=named, direction=direction, over=over, sources=sources)

    def summary(
        self, by: str, values: Mapping[str, str], *, one_row: bool | None = None, **scope: Unpack[Scope]
    ) -> Job:
        """`id` and the `values`, such as `{"size": "count(*)"}`, of the vertices that have the same `by`."""
        return self._run("summary", scope, by=by, values=as_dict(values, "`values`"), one_row=one_row)

    def per_row(
        self,
        values: Mapping[str, str] | None = None,
        *,
        time: str | None = None,
        frames: Mapping[str, Frame] | None = None,
        keep: str | Sequence[str] | None = None,
        rows_where: str | None = None,
        **scope: Unpack[Scope],
    ) -> Job:
        """The algorithm `rows`: `src`, `dst`, the edge columns to `keep` and the `values`, for each row.

        A value reads the row, its ends as `self.x` and `other.x`, and earlier rows: with
        `frames={"p": {"of": "pair"}}`, `"count(*) OVER p"` is how often the same two accounts paid before.
        """
        return self._run(
            "rows",
            scope,
            values=None if values is None else as_dict(values, "`values`"),
            time=time,
            frames=frames,
            keep=None if keep is None else listed(keep),
            rows_where=rows_where,
        )
