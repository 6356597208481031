"""Reads from a node's disk which shards it holds, so that the checker need not take anybody's word for it.

It reads the tables of the packs, as `crates/storage/src/pack.rs` describes them. A shard that the node has
dropped stays in its pack's table until the pack is rewritten, and is counted for as long.
"""

import os
import struct
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from .process import Process

KINDS = ["snapshot", "output", "checkpoint"]
FOOTER = struct.Struct("<QI4s")
MAGIC = b"PHP1"
NUMBERS_IN_AN_ENTRY = 8

Shard = tuple[str, int]
"""An object, named as at the start of its blobs' names, and the number of one of its shards."""
Blob = tuple[str, int, int]
"""The same, and the number of a piece of that shard."""


class Pack(NamedTuple):
    stored_at: float
    """When the file system last noted a change of it, which is mostly when it got its name."""
    shards: set[Shard]


class Stock:
    def __init__(self, node: Process):
        self.node = node
        self._lock = threading.Lock()
        self._packs: dict[tuple[str, int], Pack] = {}
        """By name and inode."""
        self._held: Counter[Shard] = Counter()
        """How many packs have each."""
        self._looked_at = time.time()
        self._followed: Path | None = None

    def look(self):
        """Records what has come and gone. A folder that cannot be listed is taken to be as it was."""
        with self._lock:
            self._look()

    def has(self, shard: Shard) -> bool:
        with self._lock:
            return shard in self._held

    def lose(self, remove, is_destroyed=True):
        """Has the node's folder removed. It is not destroyed if the cluster has said that it may go."""
        with self._lock:
            self._look()
            remove()
            self._note({}, time.time(), is_destroyed=is_destroyed)

    @contextmanager
    def unwatched(self):
        """Nobody looks at the folder meanwhile."""
        with self._lock:
            self._look()
            yield

    @contextmanager
    def followed(self):
        """Keeps the folder open, as its node does, and so still sees it when it is renamed or covered."""
        folder = os.open(self.node.folder, os.O_RDONLY)
        with self._lock:
            self._followed = Path(f"/proc/self/fd/{folder}")
        yield
        with self._lock:
            self._followed = None
        os.close(folder)

    def hide(self, beneath: Path | None = None):
        """Records that a change of mounts, made while unwatched, has hidden all that the node had.

        A node that runs may have stored more since the last look, which is found in the folder `beneath`.
        """
        if beneath:
            self._look(beneath)
        self._note({}, time.time(), is_hidden=True)

    def _look(self, folder: Path | None = None):
        start = time.time()
        try:
            packs = self._read_packs(folder or self._followed or self.node.folder)
        except OSError:
            return
        self._note(packs, start)

    def _read_packs(self, folder: Path) -> dict:
        """A pack that goes meanwhile may have been merged into a new one, so the folder is listed again."""
        known = dict(self._packs)
        while True:
            with os.scandir(folder / "data") as entries:
                listed = [(entry.name, entry.inode()) for entry in entries if entry.name.endswith(".pack")]
            try:
                for name, inode in listed:
                    if (name, inode) not in known:
                        file = folder / "data" / name
                        known[name, inode] = Pack(file.stat().st_ctime, shards_in(file))
            except FileNotFoundError:
                continue
            return {pack: known[pack] for pack in listed}

    def _note(self, packs: dict, looked_at: float, **cause):
        """An arrival starts when its pack was stored, but never before a look that did not find it."""
        new = [packs[key] for key in packs.keys() - self._packs.keys()]
        for pack in sorted(new, key=lambda pack: pack.stored_at):
            came = {shard for shard in pack.shards if shard not in self._held}
            self._held.update(pack.shards)
            if came:
                self._write(came=came, start=max(pack.stored_at, self._looked_at))
        went: set = set()
        for key in self._packs.keys() - packs.keys():
            self._held.subtract(self._packs[key].shards)
            went.update(shard for shard in self._packs[key].shards if not self._held[shard])
        for shard in went:
            del self._held[shard]
        if went:
            self._write(went=went, **cause)
        self._packs = packs
        self._looked_at = looked_at

    def _write(self, came=(), went=(), is_destroyed=False, is_hidden=False, **when):
        self.node.record.write(
            "stock",
            process=self.node.name,
            machine=self.node.machine,
            came=_by_object(came),
            went=_by_object(went),
            is_destroyed=is_destroyed,
            is_hidden=is_hidden,
            **when,
        )


def blobs_of(node: Process) -> set[Blob]:
    """All that the tables of a node's packs list now."""
    blobs: set[Blob] = set()
    for pack in (node.folder / "data").glob("*.pack"):
        with suppress(FileNotFoundError):
            blobs |= blobs_in(pack)
    return blobs


def shards_in(pack: Path) -> set[Shard]:
    return {(name, shard) for name, shard, _ in blobs_in(pack)}


def blobs_in(pack: Path) -> set[Blob]:
    """None, if the pack has rotted so that its table makes no sense."""
    with open(pack, "rb") as file:
        table_end = file.seek(0, os.SEEK_END) - FOOTER.size
        if table_end < 0:
            return set()
        file.seek(table_end)
        size, _, magic = FOOTER.unpack(file.read())
        if magic != MAGIC or size > table_end:
            return set()
        file.seek(table_end - size)
        numbers = list(_varints(file.read(size)))[1:]
    entries = zip(*(numbers[field::NUMBERS_IN_AN_ENTRY] for field in range(5)), strict=False)
    return {
        (f"{KINDS[kind]}-{run}-{number}", shard, piece)
        for kind, run, number, shard, piece in entries
        if kind < 3
    }


def _varints(encoded: bytes) -> Iterator[int]:
    number = 0
    shift = 0
    for byte in encoded:
        number |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            yield number
            number = 0
            shift = 0


def _by_object(shards: set[Shard]) -> dict[str, list[int]]:
    objects = defaultdict(list)
    for name, shard in sorted(shards):
        objects[name].append(shard)
    return objects
