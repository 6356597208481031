"""Runs commands side by side, each on cores of its own, and keeps and prints each output whole."""

import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass, field, replace
from pathlib import Path

CORES = len(os.sched_getaffinity(0))
REPEATED_CHARACTERS = 5000
SECONDS_TO_STOP = 10

# Linux shares a core evenly among sessions before it looks at a process's priority, and each process of a
# cluster starts a session. So `nice` alone would not make a stage yield to those. Some kernels lack the file.
WHEN_IDLE = ["sh", "-c", '{ echo 19 >/proc/self/autogroup; } 2>/dev/null; exec chrt --idle 0 "$@"', "-"]


@dataclass
class Stage:
    name: str
    command: Sequence[str]
    cores: int = 1
    """It is bound to so many cores, which no other stage books meanwhile. Tests on real processes have
    timeouts, and need that. With 0 it runs on any core that is idle, and so must not depend on a clock."""
    after: Sequence[str] = ()
    """The stages that must have passed."""
    environment: dict[str, str] = field(default_factory=dict)
    folder: str = "."
    then: Callable[[], list["Stage"]] = list
    """Gives the stages that are known only once it has passed."""
    record_flag: str = ""
    """The flag that gives the command a folder of its own, in which it leaves the record of a failure."""
    repetition: int = 0
    """Which run of the same command this is. Earlier ones start first."""

    def repeated(self, times: int) -> list["Stage"]:
        """So many runs of it, which may go side by side. No stage can come after those."""
        if times == 1:
            return [self]
        return [replace(self, name=f"{self.name} {run}", repetition=run) for run in range(1, times + 1)]


@dataclass
class Ending:
    has_passed: bool
    seconds: float
    log: Path

    def output(self) -> str:
        return self.log.read_text(errors="replace")


class Run:
    """A stage that has started. Its output goes to a file, which unlike a pipe never makes us wait while a
    process that was left behind holds it open."""

    def __init__(self, stage: Stage, cores: list[int], logs: Path) -> None:
        self.stage = stage
        self.cores = cores
        self.record = logs / stage.name.replace(" ", "-")
        self.log = logs / f"{self.record.name}.log"
        self.began = time.monotonic()
        prefix = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else WHEN_IDLE
        record = [stage.record_flag, str(self.record.absolute())] if stage.record_flag else []
        with self.log.open("w") as output:
            self.process = subprocess.Popen(
                [*prefix, *stage.command, *record],
                cwd=stage.folder,
                env=os.environ | stage.environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )

    def end(self) -> Ending:
        return Ending(self.process.wait() == 0, time.monotonic() - self.began, self.log)

    def keep_failure(self, failures: Path) -> Path:
        """Puts its output and its record where no later run removes them, and says where."""
        failures.mkdir(parents=True, exist_ok=True)
        prefix = f"{time.strftime('%Y%m%d-%H%M%S')}-{self.record.name}-"
        kept = Path(tempfile.mkdtemp(prefix=prefix, dir=failures))
        shutil.copy(self.log, kept / "output.log")
        if self.record.exists():
            shutil.move(self.record, kept / "record")
        return kept

    def send(self, number: signal.Signals) -> None:
        """A Ctrl-C reaches no other session."""
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, number)


def run_all(stages: list[Stage], runs_of: Callable[[Stage], int], logs: Path, failures: Path) -> bool:
    """Starts the widest stages first, and equally wide ones in their order. Says whether all passed.

    Each stage runs as often as `runs_of` says, whatever became of its other runs.
    """

    def runs(stages: list[Stage]) -> list[Stage]:
        return [run for stage in stages for run in stage.repeated(runs_of(stage))]

    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True)
    began = time.monotonic()
    waiting = runs(stages)
    free = sorted(os.sched_getaffinity(0))
    running: dict[Future[Ending], Run] = {}
    endings: dict[str, Ending] = {}
    pool = ThreadPoolExecutor(CORES + len(stages))
    try:
        while True:
            passed = {name for name, ending in endings.items() if ending.has_passed}
            ready = [stage for stage in waiting if passed.issuperset(stage.after)]
            # No stage passes a wider one, which would then wait for its cores until the end. Those that book
            # no core go one repetition at a time, since they would otherwise all start at once.
            computing = [
                stage for stage in (*ready, *(run.stage for run in running.values())) if not stage.cores
            ]
            earliest = min((stage.repetition for stage in computing), default=0)
            ready = [stage for stage in ready if stage.cores or stage.repetition == earliest]
            for stage in sorted(ready, key=lambda stage: (stage.cores > 0, stage.repetition, -stage.cores)):
                if (count := min(stage.cores, CORES)) > len(free):
                    break
                waiting.remove(stage)
                run = Run(stage, [free.pop() for _ in range(count)], logs)
                running[pool.submit(run.end)] = run
            if not running:
                break
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                run = running.pop(future)
                free += run.cores
                ending = endings[run.stage.name] = future.result()
                print(f"\n==> [{time.monotonic() - began:.0f} s] {describe(run.stage.name, ending)}")
                print(ending.output(), end="", flush=True)
                if ending.has_passed:
                    waiting += runs(run.stage.then())
                else:
                    print(f"==> {run.keep_failure(failures)} keeps that failure.", flush=True)
    finally:
        stop(running)
        pool.shutdown()
    summarise(endings, waiting, time.monotonic() - began)
    return not waiting and all(ending.has_passed for ending in endings.values())


def stop(running: dict[Future[Ending], Run]) -> None:
    """A stage may outlive SIGTERM, as pytest does once Ray has set a handler of its own."""
    for run in running.values():
        run.send(signal.SIGTERM)
    for future in wait(running, SECONDS_TO_STOP).not_done:
        running[future].send(signal.SIGKILL)


def describe(name: str, ending: Ending) -> str:
    return f"{name}: {'passed' if ending.has_passed else 'FAILED'} in {ending.seconds:.0f} s"


def summarise(endings: dict[str, Ending], not_run: list[Stage], seconds: float) -> None:
    failed = [name for name, ending in endings.items() if not ending.has_passed]
    # A long log is often cut to its end, and a failure that comes only now and then may never be seen again.
    for name in failed:
        print(f"\n==> The end of {name}, again. {endings[name].log} has all of it.")
        print(endings[name].output()[-REPEATED_CHARACTERS:])
    slowest = sorted(endings, key=lambda name: -endings[name].seconds)[:5]
    print(f"\n==> The stages took {seconds:.0f} s. The slowest, and those that failed:")
    for name in dict.fromkeys([*slowest, *failed]):
        print(describe(name, endings[name]))
    for stage in not_run:
        print(f"{stage.name}: NOT RUN, since it needs {' and '.join(stage.after)}")
    print(f"stages: {len(endings) - len(failed)} passed, {len(failed)} failed, {len(not_run)} skipped")
