import argparse
import json
import shutil
import tempfile
from pathlib import Path

from audit.testbed import network

from . import __doc__ as description
from . import night
from .cluster import Cluster, Shape


def main() -> None:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", type=Path, default="target/release/phantom", help="the build to measure")
    parser.add_argument(
        "--slow", action="store_true", help="37.5 MB/s for each thread, and 2 ms a round trip"
    )
    parser.add_argument("--by-user", action="store_true", help="submit each user's jobs as a batch")
    parser.add_argument("--searches", action="store_true", help="time 2-hop searches once the load has ended")
    parser.add_argument("--no-verify", action="store_true", help="needed for any model but lifted")
    parser.add_argument("--model", default="lifted")
    parser.add_argument("--edges", default="1e9")
    parser.add_argument("--pad-bytes", default="128")
    parser.add_argument("--seed", default="0")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--memory", default="4GiB")
    parser.add_argument("--scratch", type=Path, help="where the nodes' folders go")
    parser.add_argument("--logs", type=Path, help="a folder in which to keep the processes' logs")
    args = parser.parse_args()
    if args.model != "lifted" and not args.no_verify:
        parser.error("only a lifted graph can be checked here; give --no-verify, or use `phantom bench`")

    network.isolate()
    flags = [f"--model={args.model}", f"--edges={args.edges}", f"--pad-bytes={args.pad_bytes}"]
    workload = night.Workload(
        [*flags, f"--seed={args.seed}"], args.by_user, args.searches, not args.no_verify
    )
    shape = Shape(args.nodes, args.threads, args.memory, args.slow)
    with tempfile.TemporaryDirectory(prefix="phantom-night-", dir=args.scratch) as folder:
        cluster = Cluster(args.binary.resolve(), Path(folder), shape)
        try:
            print(json.dumps(night.run(cluster, workload)))
        finally:
            cluster.stop()
            if args.logs:
                args.logs.mkdir(parents=True, exist_ok=True)
                for log in Path(folder).glob("*.log"):
                    shutil.copy(log, args.logs)


main()
