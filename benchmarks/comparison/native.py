"""The peers written in C++, each with the fastest settings found (journal/peer-baselines.md)."""

import os
import re
from functools import partial
from statistics import mean, median

from .meter import Meter
from .work import CORE, DISTINCT, PAGERANK_ITERATIONS, Failed, execute

MPI = {
    "pml": "ob1",
    "btl": "tcp,self",  # No shared memory: bytes cross the kernel, as Phantom's do.
    "btl_tcp_if_include": "lo",
    "oob_tcp_if_include": "lo",
    "mpi_yield_when_idle": "1",
}


def total(each, jobs):
    return mean(each) * jobs


class Peer:
    """A family of programs that load a graph, then run and time one algorithm several times."""

    works: tuple[str, ...] = ()
    # The algorithms that it can run from a list of sources.
    batches: tuple[str, ...] = ()
    # Matches what it prints after each job, and scales that to seconds.
    timer, unit = "", 1.0

    def __init__(self, folder, graph, options):
        self.folder = folder
        self.graph = graph
        self.repeats = options.repeats

    def command(self, work, threads, jobs):
        raise NotImplementedError

    def runs_at(self, shape):
        return shape.processes > 1

    def launcher(self, shape):
        settings = [word for name, value in MPI.items() for word in ("--mca", name, value)]
        placement = ["-n", shape.processes, "--oversubscribe", "--bind-to", "none"]
        return ["mpirun", "--allow-run-as-root", *placement, *settings]

    def measure(self, shape, works):
        if not self.runs_at(shape):
            return
        for work in (work for work in works if work in self.works):
            # A load happens once, and all core numbers take too long for warmth to matter.
            repeats = 1 if work in ("load", "cores") else self.repeats
            yield work, self.run(shape, work, [self.graph.hub] * repeats)
        for work in self.batches if "distinct" in works else ():
            # Plain PageRank has no source, so its 30 jobs are one job 30 times: time a few.
            sources = self.graph.distinct[work][: self.repeats if work == "pagerank" else None]
            figures = self.run(shape, work, sources, partial(total, jobs=DISTINCT[work]))
            yield f"distinct {work}", figures

    def run(self, shape, work, sources, summarise=median):
        command = [*self.launcher(shape), *self.command(work, shape.threads, len(sources))]
        environment = {
            **os.environ,
            "SOURCES": " ".join(map(str, sources)),
            "OMP_NUM_THREADS": str(shape.threads),
            # Among several processes, spinning threads take the cores that MPI's threads need.
            "OMP_WAIT_POLICY": "passive" if shape.processes > 1 else "active",
            "GALOIS_DO_NOT_BIND_THREADS": "1",
            "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
        }
        with Meter() as meter:
            output = "".join(execute(command, environment))
        timer = r"load_time=([\d.]+)" if work == "load" else self.timer
        each = [float(time) * self.unit for time in re.findall(timer, output)]
        if len(each) != len(sources):
            raise Failed(f"{work} timed {len(each)} of {len(sources)} jobs: {output[-1000:]}")
        figures = {"seconds": summarise(each), "each": each, **meter.figures()}
        counts = [int(count) for count in re.findall(r"loopback_bytes=(\d+)", output)]
        if counts and shape.processes > 1 and work != "load":
            figures["bytes"] = summarise([b - a for a, b in zip(counts[::2], counts[1::2], strict=False)])
        return figures


class Gemini(Peer):
    works = ("load", "bfs", "cc", "pagerank", "betweenness")
    batches = ("bfs", "pagerank", "betweenness")
    timer = r"exec_time=([\d.]+)"

    def runs_at(self, shape):
        return shape != (1, 1)

    def command(self, work, threads, jobs):
        program, *arguments = {
            "load": ["bfs", self.graph.hub],
            "bfs": ["bfs", self.graph.hub],
            "cc": ["cc"],
            "pagerank": ["pagerank", PAGERANK_ITERATIONS],
            "betweenness": ["bc", self.graph.hub],
        }[work]
        return [self.folder / program, self.graph.file("bin"), self.graph.vertices, *arguments]


class Gluon(Peer):
    """On an edge-cut. It was the best peer at no algorithm of the batch, so it sits that out."""

    works = ("bfs", "cc", "pagerank", "kcore", "betweenness")
    timer, unit = r"Timer_\d+, HMAX, (\d+)", 1e-3

    def command(self, work, threads, jobs):
        source = f"-startNode={self.graph.hub}"
        # With no tolerance, every vertex takes part in every iteration, as in the other engines.
        rounds = ["-tolerance=0", f"-maxIterations={PAGERANK_ITERATIONS}"]
        program, *arguments = {
            "bfs": ["bfs-push", "-exec=Sync", source],
            "cc": ["connected-components-push", "-exec=Sync"],
            "pagerank": ["pagerank-pull", "-exec=Sync", *rounds],
            "kcore": ["k-core-push", "-exec=Sync", f"-kcore={CORE}"],
            "betweenness": ["betweennesscentrality-level", "-singleSource", source],
        }[work]
        if work in ("cc", "kcore"):
            files = [self.graph.file("sgr"), "-symmetricGraph"]
        else:
            files = [self.graph.file("gr"), f"-graphTranspose={self.graph.file('tgr')}"]
        common = ["-partition=oec", f"-t={threads}", f"-runs={jobs}"]
        return [self.folder / f"{program}-dist", *files, *common, *arguments]


class Grape(Peer):
    """Its betweenness is left out: it is right only on undirected graphs."""

    works = ("bfs", "cc", "pagerank", "kcore", "cores")
    batches = ("bfs", "pagerank")
    timer = r"run algorithm: (\S+) sec"

    def command(self, work, threads, jobs):
        application, *arguments = {
            "bfs": ["bfs", "--directed"],
            "cc": ["wcc"],
            "pagerank": ["pagerank", "--directed", f"--pr_mr={PAGERANK_ITERATIONS}"],
            "kcore": ["kcore", f"--kcore_k={CORE}"],
            "cores": ["core_decomposition"],
        }[work]
        return [
            self.folder / "run_app",
            "--opt",
            f"--application={application}",
            f"--efile={self.graph.file('gr' if '--directed' in arguments else 'sgr')}",
            f"--vfile={self.graph.file('v')}",
            "--partitioner_type=segment",
            "--idxer_type=sorted_array",
            f"--app_concurrency={threads}",
            f"--load_concurrency={threads}",
            *arguments,
        ]


class Gap(Peer):
    """The shared-memory yardstick and, at 1x1, the good single thread."""

    works = ("bfs", "cc", "pagerank", "betweenness")
    timer = r"Trial Time:\s*([\d.]+)"

    def runs_at(self, shape):
        return shape.processes == 1

    def launcher(self, shape):
        return []

    def command(self, work, threads, jobs):
        program, *arguments = {
            "bfs": ["bfs", "-r", self.graph.hub],
            "cc": ["cc"],
            # Jacobi's iteration, as in the other engines; `pr` is Gauss-Seidel.
            "pagerank": ["pr_spmv", "-i", PAGERANK_ITERATIONS, "-t", 0],
            "betweenness": ["bc", "-r", self.graph.hub],
        }[work]
        return [self.folder / program, "-f", self.graph.file("sg"), "-n", jobs, *arguments]
