"""The night's input. Every property follows from its account's number, so that an export can be checked."""

import zlib
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.compute as pc

Numbers = npt.NDArray[np.int64]

ID_PREFIX = "acct-"
FEATURES = [f"f{number}" for number in range(393)]
NOTES = [f"note{number}" for number in range(5)]
PROPERTIES = ["risk", *FEATURES, *NOTES]
#: Most payments stay within a town of so many accounts.
TOWN = 1000


def ids(accounts: Numbers) -> pa.Array:
    digits = pc.utf8_lpad(pa.array(accounts).cast(pa.string()), 31, "0")
    return pc.utf8_replace_slice(digits, 0, 0, ID_PREFIX)


def numbers(of_ids: pa.ChunkedArray) -> Numbers:
    return pc.utf8_slice_codeunits(of_ids, len(ID_PREFIX)).cast(pa.int64()).to_numpy()


def properties(accounts: Numbers, names: list[str]) -> dict[str, pa.Array]:
    """All of them and the id take 1 KB for each account."""
    streams = np.array([zlib.crc32(name.encode()) for name in names], np.uint64)
    noise = np.add.outer(streams << np.uint64(32), accounts.astype(np.uint64))
    for factor in (0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB):
        noise *= np.uint64(factor)
        noise ^= noise >> np.uint64(31)

    def column(name: str, bits: npt.NDArray[np.uint64]) -> pa.Array:
        if name in NOTES:
            return pc.binary_repeat(pa.array(bits).cast(pa.string()), 2)
        return pa.array((bits % 100 if name == "risk" else bits).astype(np.int16))

    return {name: column(name, bits) for name, bits in zip(names, noise, strict=True)}


@dataclass(frozen=True)
class Input:
    accounts: int
    edges: int
    vertex_files: int
    edge_files: int

    def file(self, number: int) -> tuple[str, pa.Table]:
        """The key and the rows of one file. Those of the vertex table come first."""
        if number < self.vertex_files:
            accounts = np.arange(number, self.accounts, self.vertex_files)
            return f"accounts/part-{number:06}.parquet", pa.table(
                {"id": ids(accounts)} | properties(accounts, PROPERTIES)
            )
        random = np.random.default_rng(number)
        rows = self.edges // self.edge_files
        payers = random.integers(self.accounts, size=rows)
        neighbours = (payers // TOWN * TOWN + random.integers(TOWN, size=rows)) % self.accounts
        merchants = (self.accounts * random.random(rows) ** 4).astype(np.int64)
        payees = np.where(random.random(rows) < 0.7, neighbours, merchants)
        key = f"payments/day={number % 30:02}/part-{number:06}.parquet"
        return key, pa.table({"src": ids(payers), "dst": ids(payees)})
