"""Reads from a node's disk which shards it holds, so that the checker need not take anybody's word for it.

It reads the tables of the packs, as `crates/storage/src/pack.rs` describes them. A shard that the node has
dropped stays in its pack's table until the pack is rewritten, and is counted for as long.
"""

import os
import struct
import threading
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .process import Process

KINDS = ["snapshot", "output", "checkpoint"]
FOOTER = struct.Struct("<QI4s")
MAGIC = b"PHP1"
NUMBERS_IN_AN_ENTRY = 8

Shard = tuple[str, int]
"""An object, named as at the start of its blobs' names, and the number of one of its shards."""


class Stock:
    def __init__(self, node: Process):
        self.node = node
        self._lock = threading.Lock()
        self._packs: dict[tuple[str, int], set[Shard]] = {}
        self._held: set[Shard] = set()

    def look(self):
        """Records what has come and gone. A folder that cannot be listed is taken to be as it was."""
        with self._lock:
            self._look()

    def lose(self, remove, is_destroyed=True):
        """Has the node's folder removed. It is not destroyed if the cluster has said that it may go."""
        with self._lock:
            self._look()
            remove()
            self._packs = {}
            self._record(set(), is_destroyed)

    @contextmanager
    def unwatched(self):
        """Nobody looks at the folder meanwhile."""
        with self._lock:
            self._look()
            yield

    def hide(self, beneath: Path | None = None):
        """Records that a change of mounts, made while unwatched, has hidden all that the node had.

        A node that runs may have stored more since the last look, which is found in the folder `beneath`.
        """
        if beneath:
            self._look(beneath)
        self._packs = {}
        self._record(set(), is_hidden=True)

    def _look(self, folder: Path | None = None):
        try:
            packs = self._read_packs(folder or self.node.folder)
        except OSError:
            return
        if packs.keys() != self._packs.keys():
            self._packs = packs
            self._record(set().union(*packs.values()))

    def _read_packs(self, folder: Path) -> dict:
        """A pack that goes meanwhile may have been merged into a new one, so the folder is listed again."""
        known = dict(self._packs)
        while True:
            with os.scandir(folder / "data") as entries:
                listed = [(entry.path, entry.inode()) for entry in entries if entry.name.endswith(".pack")]
            try:
                for pack in listed:
                    if pack not in known:
                        known[pack] = shards_in(Path(pack[0]))
            except FileNotFoundError:
                continue
            return {pack: known[pack] for pack in listed}

    def _record(self, held: set[Shard], is_destroyed=False, is_hidden=False):
        if held != self._held:
            self.node.record.write(
                "stock",
                process=self.node.name,
                machine=self.node.machine,
                came=_by_object(held - self._held),
                went=_by_object(self._held - held),
                is_destroyed=is_destroyed,
                is_hidden=is_hidden,
            )
            self._held = held


def shards_in(pack: Path) -> set[Shard]:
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
    entries = zip(*(numbers[field::NUMBERS_IN_AN_ENTRY] for field in range(4)), strict=False)
    return {(f"{KINDS[kind]}-{run}-{number}", shard) for kind, run, number, shard in entries if kind < 3}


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
