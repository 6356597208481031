"""Runs commands side by side, each on cores of its own, and keeps and prints each output whole."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

CORES = len(os.sched_getaffinity(0))
REPEATED_CHARACTERS = 5000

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
        self.log = logs / f"{stage.name.replace(' ', '-')}.log"
        self.began = time.monotonic()
        prefix = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else WHEN_IDLE
        with self.log.open("w") as output:
            self.process = subprocess.Popen(
                [*prefix, *stage.command],
                cwd=stage.folder,
                env=os.environ | stage.environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )

    def end(self) -> Ending:
        return Ending(self.process.wait() == 0, time.monotonic() - self.began, self.log)

    def interrupt(self) -> None:
        """A Ctrl-C reaches no other session."""
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGTERM)


def run_all(stages: list[Stage], is_wanted: Callable[[Stage], bool], logs: Path) -> bool:
    """Starts the widest stages first, and equally wide ones in their order. Says whether all passed."""
    shutil.rmtree(logs, ignore_errors=True)
    logs.mkdir(parents=True)
    began = time.monotonic()
    waiting = list(filter(is_wanted, stages))
    free = sorted(os.sched_getaffinity(0))
    running: dict[Future[Ending], Run] = {}
    endings: dict[str, Ending] = {}
    pool = ThreadPoolExecutor(CORES + len(stages))
    try:
        while True:
            passed = {name for name, ending in endings.items() if ending.has_passed}
            ready = [stage for stage in waiting if passed.issuperset(stage.after)]
            # No stage passes a wider one, which would then wait for its cores until the end.
            for stage in sorted(ready, key=lambda stage: (stage.cores > 0, -stage.cores)):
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
                    waiting += filter(is_wanted, run.stage.then())
    finally:
        for run in running.values():
            run.interrupt()
        pool.shutdown()
    summarise(endings, waiting, time.monotonic() - began)
    return not waiting and all(ending.has_passed for ending in endings.values())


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
