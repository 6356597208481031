import argparse
import tempfile
from pathlib import Path

from . import __doc__ as description
from . import account, jobs, night, windows, year
from .host import Host


def count(text: str) -> int:
    return int(float(text))


def main() -> None:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["account", "jobs", "night", "kinds", "windows", "year"])
    parser.add_argument("--binary", type=Path, default="target/release/phantom")
    parser.add_argument("--rows", type=count, help="by default 1e7, and for a year 2.3e8")
    parser.add_argument("--nodes", type=int, help="by default 4, and 1 for single jobs and questions")
    parser.add_argument("--memory", default="8GiB", help="of each node")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--scratch", type=Path, help="where the data and the cluster go")
    parser.add_argument("--only", default="", help="how the names of the single jobs begin")
    parser.add_argument("--peers", action="store_true", help="also time Raphtory and snapml")
    parser.add_argument("--ibm", type=Path, help="the program of IBM/parallel-cycle-enumeration")
    parser.add_argument("--verify", type=int, default=0, help="`phantom verify` so many analysts' jobs")
    options = parser.parse_args()
    rows = options.rows or count("2.3e8" if options.what == "year" else "1e7")
    nodes = options.nodes or (1 if options.what in ("account", "jobs", "windows") else 4)
    with (
        tempfile.TemporaryDirectory(dir=options.scratch) as folder,
        Host(options.binary.resolve(), Path(folder).resolve()).running(nodes, options.memory) as host,
    ):
        if options.what == "account":
            account.run(host, rows, options.only)
        elif options.what == "jobs":
            jobs.run(host, rows, options.runs, options.only, options.peers, options.ibm)
        elif options.what == "night":
            night.run(host, rows, options.runs, options.verify)
        elif options.what == "kinds":
            night.by_kind(host, rows)
        elif options.what == "windows":
            windows.run(host, rows, options.runs, options.only)
        else:
            year.run(host, rows, options.runs, options.verify)


if __name__ == "__main__":
    main()
