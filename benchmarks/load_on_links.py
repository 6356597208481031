"""Times the phases of a load on one host, over links that have a rate and a round trip.

    python3 -m benchmarks.load_on_links --binary PATH [--nodes 8] [--edges 2e8]

The links are slow enough that a few cores can keep all of them full. Each node has about as many blocks
for one peer as it has among 128 nodes with 6e10 edges, and the same buffers.
"""

import argparse
import os
import re
import tempfile
import time
from datetime import datetime
from pathlib import Path

from audit.testbed import network

from .long_night import cluster

PHASE = re.compile(r"(\S+Z) DEBUG phantom_(?:ingest|node::load)\S*: (.*)")


def measure(options: argparse.Namespace, binary: Path, folder: Path) -> None:
    nodes = cluster.Cluster(binary, folder, cluster.Shape(options.nodes, 1, options.memory, is_slow=True))
    try:
        start = time.time()
        counts = [f"--edges={options.edges:.0f}", f"--vertex-count={options.edges / 20:.0f}"]
        graph = nodes.ask("load", "g", "--model=lifted", "--pad-bytes=0", *counts)
        seconds = time.time() - start
        costs = nodes.costs()
        peak = sum(nodes.peaks())
    finally:
        nodes.stop()
    for moment, name in PHASE.findall((folder / "machine-0.log").read_text()):
        end = datetime.fromisoformat(moment).timestamp()
        print(f"{end - start:6.1f} s  {name[:80]}")
        start = end
    print(
        f"{seconds:6.1f} s  {binary.name}: {costs.core_seconds:.0f} core-s, {costs.sent_bytes / 1e6:.0f} MB, "
        f"peak {peak >> 20} MiB, placed {graph['by_community']}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", required=True, type=Path)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--edges", type=float, default=2e8)
    parser.add_argument("--memory", default="900MiB")
    parser.add_argument("--round-trip-ms", type=int, default=40)
    parser.add_argument("--megabytes", type=int, default=6, help="what a link carries in a second")
    options = parser.parse_args()
    network.isolate()
    os.environ["PHANTOM_LOG"] = "debug"
    cluster.MEGABYTES_A_CORE = options.megabytes
    cluster.ROUND_TRIP_MS = options.round_trip_ms
    with tempfile.TemporaryDirectory() as folder:
        measure(options, options.binary.resolve(), Path(folder))


if __name__ == "__main__":
    main()
