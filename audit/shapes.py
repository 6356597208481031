"""Graphs that are each shaped to show one kind of bug. They are written only for the runs that use them."""

from pathlib import Path
from random import Random

from .inputs import Dataset

BAND_VERTICES = 100_000
PATH_VERTICES = 300_000
PATH_LENGTH = 12_000
"""The path's vertices have the ids from 0 to this. Those from `PATH_VERTICES` on have no other neighbour."""
LONE_VERTICES = 1000


def band(folder: Path, random: Random) -> Dataset:
    """A band so sparse that it falls into long components of every size, beside a star that the search takes.

    Random edges keep the loader from placing neighbours together. They pass through the vertices from
    `BAND_VERTICES` on, which every job's filter removes.
    """
    edges = [(-100, -leaf) for leaf in range(1, 100)]
    sources = random.choices(range(BAND_VERTICES - 30), k=BAND_VERTICES)
    edges += [(v, v + random.randint(1, 30)) for v in sources]
    edges += [(v, BAND_VERTICES + random.randrange(20_000)) for v in range(BAND_VERTICES) for _ in range(4)]
    return _dataset("band", folder, edges)


def draw_components(random: Random) -> dict:
    """No two have the same filter, or an earlier result would do."""
    return {"algorithm": "cc", "where": f"id < {BAND_VERTICES} AND id <> {random.randrange(BAND_VERTICES)}"}


def path(folder: Path, random: Random) -> Dataset:
    """One long path, and so many other vertices that the memory of a group decides how wide a pass is."""

    def off_path() -> int:
        return random.randrange(PATH_LENGTH + 1, PATH_VERTICES)

    edges = [(v, v + 1) for v in range(PATH_LENGTH)]
    edges += [(off_path(), off_path()) for _ in range(2 * PATH_VERTICES)]
    # These keep the loader from placing the path on one node, where a search would need no barriers.
    edges += [(off_path(), v) for v in range(PATH_LENGTH) for _ in range(8)]
    edges += [(v, v) for v in range(PATH_VERTICES, PATH_VERTICES + LONE_VERTICES)]
    return _dataset("path", folder, edges)


def _dataset(name: str, folder: Path, edges: list[tuple[int, int]]) -> Dataset:
    file = folder / f"{name}.csv"
    file.write_text("src,dst\n" + "".join(f"{source},{destination}\n" for source, destination in edges))
    return Dataset(name, ["--edges", str(file)], night=[{"algorithm": "cc"}], weight=0)
