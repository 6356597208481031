"""The users: they load, submit, wait, cancel, rerun, download and remove, without a break.

Each user is a thread that repeats one habit. The `watchers` run beside them.
They judge nothing. All that they do goes into the record, for the checker. A new feature gets a new habit.
"""

import itertools
import json
import threading
import time
import traceback
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from .client import Stuck, error_kind, until
from .copies import CopyFinder
from .early import EarlyBatch
from .inputs import UNKNOWN_VERTEX, Dataset
from .investigations import BATCHES
from .shapes import draw_components
from .watchers import Watchers

MIRRORING = ["partial", "partial", "none", "full", "full-records"]
BATCHES_KEPT = 12
ENDLESS = 10**9
"""A job of so many iterations is meant to run until it is cancelled."""
MORE_HABITS = ["groups", "chains", "exports", "sums", "companions", "early", "components", "investigations"]
GROUPS = [None, None, 1, 2, 3, 5, 100]


@dataclass
class Batch:
    key: str
    graph: str
    file: Path
    jobs: list[dict]
    flags: list[str]
    id: int | None = None
    drafted_at: float = field(default_factory=time.time)


class Workload:
    def __init__(self, copies: CopyFinder, datasets: list[Dataset], seed: int, more_habits: list[str]):
        self.client = copies.client
        self.record = copies.record
        self.datasets = datasets
        self.seed = seed
        self.more_habits = more_habits
        self.copies = copies
        self._numbers = itertools.count()
        self._stopping = threading.Event()
        self._stopped = threading.Event()
        self._finite: set[str] = set()
        self._kept: list[deque[Batch]] = []
        self._nights = itertools.cycle(reversed(datasets[:3]))
        self._investigations = itertools.cycle(BATCHES)
        (self.record.folder / "batches").mkdir()

    def start(self):
        self.record.write("datasets", flags={dataset.name: dataset.flags for dataset in self.datasets})
        for dataset in self.datasets:
            if dataset.weight:
                self.load(dataset.name, dataset, "partial")
        self._watchers = [self._spawn(watch) for watch in Watchers(self.copies, self._stopped).tasks]
        habits: list = [self._analyse, self._analyse, self._change_mind, self._ask_everyone]
        habits += [self._use_own_snapshot, self._run_night]
        if "chains" in self.more_habits:
            habits += [self._chain, self._use_earlier_result]
        if "exports" in self.more_habits:
            habits += [self._export]
        if "sums" in self.more_habits:
            habits += [self._sum_over_sources]
        if "companions" in self.more_habits:
            habits += [self._share_with_companions]
        if "early" in self.more_habits:
            habits += [self._submit_during_load]
        if "components" in self.more_habits:
            self.load("band", self.dataset("band"), "partial")
            habits += [self._label_components]
        if "investigations" in self.more_habits:
            self.load("ledger", self.dataset("ledger"), "partial")
            habits += [self._investigate] * 2
        self._users = [self._spawn(self._repeat, habit, number) for number, habit in enumerate(habits)]

    def finish(self):
        """Lets each user end what they began, then reads back everything that was not removed."""
        self._stopping.set()
        for user in self._users:
            user.join()
        self._stopped.set()
        for watcher in self._watchers:
            watcher.join()
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self._read_again, itertools.chain(*self._kept)))
        self.client.run("graphs", final=True)
        jobs = self.client.run("jobs", final=True)
        self.copies.name_outputs([] if error_kind(jobs) else jobs)

    def dataset(self, name: str) -> Dataset:
        return next(dataset for dataset in self.datasets if dataset.name == name)

    def new_name(self, prefix: str) -> str:
        return f"{prefix}{next(self._numbers)}"

    def load(self, graph: str, dataset: Dataset, mirroring: str) -> bool:
        self.record.write("loading", graph=graph, dataset=dataset.name)
        reply = self.client.run("load", graph, *dataset.flags, "--mirroring", mirroring, graph=graph)
        return not error_kind(reply)

    def draft(self, graph: str, jobs: list[dict], flags=()) -> Batch:
        """Gives each job a name that the record never uses again, so that a second run would show.

        Where a job `uses` a number, that is a line of this batch. An earlier job is given as it was listed.
        """
        key = self.new_name("b")
        jobs = [job | {"name": f"{key}-{line}"} for line, job in enumerate(jobs)]
        for job in [job for job in jobs if "uses" in job]:
            job["uses"] = {
                alias: used["id"] if isinstance(used, dict) else f"{key}-{used}"
                for alias, used in job["uses"].items()
            }
        file = self.record.folder / "batches" / f"{key}.jsonl"
        file.write_text("".join(json.dumps(job) + "\n" for job in jobs))
        self._finite.update(job["name"] for job in jobs if job.get("iterations", 0) < ENDLESS)
        self.record.write("batch", key=key, graph=graph, jobs=jobs)
        return Batch(key, graph, file, jobs, list(flags))

    def submit(self, batch: Batch, download=False, wait=False) -> list[dict]:
        arguments = [batch.graph, batch.file, "--key", batch.key, *batch.flags, *(["--wait"] if wait else [])]
        reply = self.client.run("submit", *arguments, download=download, key=batch.key)
        batch.id = reply.get("id", batch.id)
        return reply.get("jobs", [])

    def look(self, batch: Batch) -> list[dict]:
        return self.client.run("jobs", "--batch", batch.id, key=batch.key)

    def remove(self, batch: Batch, **about):
        listing = self.client.insist("GET", f"/v1/batches/{batch.id}")
        self.copies.name_outputs(listing.json()["jobs"] if listing.accepted else [])
        return self.client.run("rm", "--batch", batch.id, key=batch.key, **about)

    def await_open_jobs(self) -> int:
        """Returns once all jobs have ended that are open now and not endless, and says how many those are."""

        def open_jobs() -> set[str]:
            jobs = self.client.insist("GET", "/v1/jobs").json()
            return {job["name"] for job in jobs if not job["ended_at"] and job["name"] in self._finite}

        def have_ended() -> bool:
            if left:
                time.sleep(0.5)
                left.intersection_update(open_jobs())
            return not left

        left = open_jobs()
        count = len(left)
        try:
            until("the users' jobs", have_ended)
        except Stuck:
            raise Stuck(f"{len(left)} of the users' jobs, such as {sorted(left)[:10]}") from None
        return count

    def await_newer_checkpoints(self, batch: Batch) -> list[dict]:
        first = self.look(batch)

        def has_gone_on(was: dict, now: dict) -> bool:
            checkpoint = now["checkpointed_superstep"]
            return now["ended_at"] or checkpoint and checkpoint != was["checkpointed_superstep"]

        def all_have_gone_on():
            jobs = self.look(batch)
            return all(map(has_gone_on, first, jobs)) and jobs

        return until(f"checkpoints of {batch.key}", all_have_gone_on)

    def export(self, batch: Batch, folder: Path):
        """Whatever is in the folder when the command ends is recorded."""
        reply = self.client.run("export", "--batch", batch.id, "--to", folder, key=batch.key)
        files = self.record.keep(folder)
        self.record.write("exported", key=batch.key, whole=not error_kind(reply), files=files)

    def witness(self) -> dict:
        """A job that is done, and that nobody will remove."""
        (job,) = self.submit(self.draft(self.datasets[0].name, [{"algorithm": "cc"}]), download=True)
        return job

    def _spawn(self, work, *arguments) -> threading.Thread:
        def guarded():
            try:
                work(*arguments)
            except Exception:
                self.record.write("gave up", why=traceback.format_exc(-2))

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def _repeat(self, habit, number: int):
        """Each batch is kept through later faults, and read again before it is removed."""
        random = Random(f"{self.seed} user {number}")
        kept: deque = deque()
        self._kept.append(kept)
        while not self._stopping.is_set():
            if (batch := habit(random)) and batch.id is not None:
                kept.append(batch)
            if len(kept) > (1 if habit == self._run_night else BATCHES_KEPT):
                self._read_again(oldest := kept.popleft())
                self.remove(oldest)

    def _draw_dataset(self, random: Random) -> Dataset:
        return random.choices(self.datasets, [dataset.weight for dataset in self.datasets])[0]

    def _draw(self, random: Random, dataset=None, graph=None) -> Batch:
        dataset = dataset or self._draw_dataset(random)
        flags = self.draw_flags(random)
        return self.draft(graph or dataset.name, dataset.draw_jobs(random), flags)

    def draw_flags(self, random: Random) -> list:
        flags = ["--checkpoint-every", random.choice([1, 2, 3, 7])] if random.random() < 0.8 else []
        return flags + (["--no-sharing"] if random.random() < 0.1 else self._draw_groups(random))

    def _draw_groups(self, random: Random) -> list:
        """Users of one snapshot disagree, so its groups are for ever formed and dissolved."""
        groups = "groups" in self.more_habits and random.choice(GROUPS)
        return ["--groups", groups] if groups else []

    def see_through(self, batch: Batch, random: Random) -> Batch:
        """Looks for the copies of the first job to be done the moment it is, then downloads them all."""
        if self.submit(batch):
            news = self.client.ask(f"/v1/batches/{batch.id}?ended=1&wait=1") or {"jobs": []}
            self.copies.find_latest(news["jobs"], random)
            self.copies.find_latest(self.submit(batch, download=True), random)
        return batch

    def _analyse(self, random: Random) -> Batch:
        return self.see_through(self._draw(random), random)

    def _run_night(self, random: Random) -> Batch:
        dataset = next(self._nights)
        flags = self._draw_groups(random)
        batch = self.see_through(self.draft(dataset.name, dataset.night, flags), random)
        report = self.client.ask(f"/v1/batches/{batch.id}/report")
        asked = flags[-1] if flags else None
        self.record.write("night", key=batch.key, dataset=dataset.name, report=report, asked=asked)
        self._stopping.wait(20)
        return batch

    def _change_mind(self, random: Random) -> Batch:
        batch = self._draw(random)
        if jobs := self.submit(batch):
            time.sleep(random.random() / 2)
            job = random.choice(jobs)
            reply = self.client.run("cancel", job["id"], job=job["name"])
            if not error_kind(reply) and reply[0]["state"] == "cancelled" and random.random() < 0.5:
                self.client.run("rerun", job["id"], job=job["name"])
        return self.see_through(batch, random)

    def _ask_everyone(self, random: Random) -> Batch:
        """Sends one submission to every coordinator at once, a paused or deposed leader among them."""
        dataset = self._draw_dataset(random)
        batch = self.draft(dataset.name, [dataset.draw_job(random) for _ in range(2)])
        body = {"key": batch.key, "graph": batch.graph, "jobs": batch.jobs}

        def post(url: str):
            start = time.time()
            status, text = self.client.request(url, "/v1/batches", body, seconds=20)
            reply = json.loads(text) if status and status < 300 else None
            self.record.write("post", start=start, url=url, status=status, reply=reply, key=batch.key)

        with ThreadPoolExecutor(6) as pool:
            list(pool.map(post, self.client.urls * 2))
        self.see_through(batch, random)
        if batch.id is not None:
            other = body | {
                "jobs": [{"name": job["name"], "algorithm": "cc", "where": "id < 0"} for job in batch.jobs]
            }
            answer = self.client.insist("POST", "/v1/batches", other)
            self.record.write("misused key", key=batch.key, status=answer.status)
        return batch

    def _use_own_snapshot(self, random: Random) -> Batch | None:
        dataset = self._draw_dataset(random)
        graph = self.new_name("g")
        if not self.load(graph, dataset, random.choice(MIRRORING)):
            return None
        batch = self.see_through(self._draw(random, dataset, graph), random)
        self.client.run("rm", "--graph", graph, graph=graph)
        return batch

    def _submit_during_load(self, random: Random) -> Batch:
        usual = [dataset for dataset in self.datasets if dataset.name not in ("band", "path", "ledger")]
        early = EarlyBatch(self, random, random.choice([*usual, self.dataset("padded")]))
        early.run()
        early.remove_snapshot()
        return early.batch

    def _chain(self, random: Random) -> Batch:
        dataset = self._draw_dataset(random)
        jobs = [*dataset.draw_chain(random), dataset.draw_newer_job(random)]
        return self.see_through(self.draft(dataset.name, jobs, self.draw_flags(random)), random)

    def _use_earlier_result(self, random: Random) -> Batch | None:
        """Uses a result by its id, and at once tries to remove it, which must wait until it has been read."""
        graph = self._draw_dataset(random).name
        earlier = self.draft(graph, [{"algorithm": "kcore", "k": random.randint(1, 9)}])
        jobs = self.submit(earlier, download=True)
        if not jobs or jobs[0]["state"] != "done":
            return earlier
        job = {"algorithm": "pagerank", "iterations": random.randint(10, 60)}
        job |= {"uses": {"y": jobs[0]}, "where": "y.id IS NOT NULL"}
        batch = self.draft(graph, [job], self.draw_flags(random))
        self.submit(batch)
        is_refused = error_kind(self.remove(earlier, in_use=True))
        self.see_through(batch, random)
        if is_refused:
            self.remove(earlier)
        return batch

    def _export(self, random: Random) -> Batch:
        """Exports while the jobs still run."""
        dataset = self._draw_dataset(random)
        jobs = [random.choice(dataset.night), dataset.draw_newer_job(random)]
        batch = self.draft(dataset.name, jobs, self.draw_flags(random))
        if self.submit(batch):
            self.export(batch, self.record.folder / "downloads" / batch.key)
        return self.see_through(batch, random)

    def _sum_over_sources(self, random: Random) -> Batch:
        dataset = self._draw_dataset(random)
        jobs = [dataset.draw_sum(random) for _ in range(random.randint(1, 3))]
        return self.see_through(self.draft(dataset.name, jobs, self.draw_flags(random)), random)

    def _label_components(self, random: Random) -> Batch:
        """In groups of about two nodes, between which a component crosses most often."""
        jobs = [draw_components(random) for _ in range(2)]
        batch = self.see_through(self.draft("band", jobs, ["--groups", random.choice([3, 5])]), random)
        self._stopping.wait(2)
        return batch

    def _investigate(self, random: Random) -> Batch:
        batch = self.draft("ledger", next(self._investigations), self.draw_flags(random))
        return self.see_through(batch, random)

    def _share_with_companions(self, random: Random) -> Batch | None:
        """Two jobs must end beside companions that fail, are cancelled and lose their input, or never end."""
        graph = self.datasets[0].name
        used = self.draft(graph, [{"algorithm": "kcore", "k": random.randint(1, 9)}])
        inputs = self.submit(used, download=True)
        if not inputs or inputs[0]["state"] != "done":
            return used
        rank = {"algorithm": "pagerank", "damping": 0.99}
        endless = rank | {"iterations": ENDLESS}
        jobs = [
            rank | {"iterations": random.randint(2, 20)},
            rank | {"iterations": random.randint(100, 300)},
            rank | {"sources": [UNKNOWN_VERTEX]},
            endless | {"uses": {"y": inputs[0]}, "where": "y.id IS NOT NULL"},
            endless,
        ]
        batch = self.draft(graph, jobs, ["--checkpoint-every", 7, *self._draw_groups(random)])
        if not (listed := self.submit(batch)):
            return used
        self._await_beside_endless_job(batch, 0, random)
        self.client.run("cancel", listed[3]["id"], job=listed[3]["name"])
        self.remove(used)
        self._await_beside_endless_job(batch, 1, random)
        self.client.run("cancel", listed[4]["id"], job=listed[4]["name"])
        return self.see_through(batch, random)

    def _await_beside_endless_job(self, batch: Batch, line: int, random: Random):
        """Waits for one job of a batch whose last job never ends, and looks for its copies at once."""

        def look() -> list[dict]:
            return until(batch.key, lambda: self.client.ask(f"/v1/batches/{batch.id}"))["jobs"]

        with suppress(Stuck):  # The checker judges that.
            until(batch.key, lambda: look()[line]["ended_at"])
        jobs = look()
        self.copies.find_latest([jobs[line]], random)
        report = self.client.ask(f"/v1/jobs/{jobs[line]['id']}/report")
        self.record.write(
            "companions", job=jobs[line], endless=jobs[-1], jobs_in_pass=report and report["jobs_in_pass"]
        )

    def _read_again(self, batch: Batch):
        if len(batch.jobs) > 100:
            self.submit(batch, download=True)
            return
        jobs = self.look(batch)
        for job in [] if error_kind(jobs) else jobs:
            if job["state"] == "done":
                self.client.run("result", job["id"], download=True, job=job["name"])
