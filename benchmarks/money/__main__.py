import argparse
import tempfile
from pathlib import Path

from . import __doc__ as description
from . import jobs, night, year
from .host import Host


def count(text: str) -> int:
    return int(float(text))


def main() -> None:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["jobs", "night", "year"])
    parser.add_argument("--binary", type=Path, default="target/release/phantom")
    parser.add_argument("--rows", type=count, help="by default 1e7, and for a year 2.3e8")
    parser.add_argument("--nodes", type=int, help="by default 4, and 1 for single jobs")
    parser.add_argument("--memory", default="8GiB", help="of each node")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--scratch", type=Path, help="where the data and the cluster go")
    parser.add_argument("--only", default="", help="a pattern for how the single jobs' names begin")
    parser.add_argument("--peers", action="store_true", help="also time Raphtory, snapml and NetworKit")
    parser.add_argument("--gbbs", type=Path, help="a folder with the programs of ParAlg/gbbs")
    parser.add_argument("--ibm", type=Path, help="the program of IBM/parallel-cycle-enumeration")
    parser.add_argument("--verify", type=int, default=0, help="verify so many analysts' jobs, or single ones")
    options = parser.parse_args()
    rows = options.rows or count("2.3e8" if options.what == "year" else "1e7")
    nodes = options.nodes or (1 if options.what == "jobs" else 4)
    with (
        tempfile.TemporaryDirectory(dir=options.scratch) as folder,
        Host(options.binary.resolve(), Path(folder).resolve()).running(nodes, options.memory) as host,
    ):
        if options.what == "jobs":
            jobs.run(host, rows, options)
        elif options.what == "night":
            night.run(host, rows, options.runs, options.verify)
        else:
            year.run(host, rows, options.runs, options.verify)


if __name__ == "__main__":
    main()
