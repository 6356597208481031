"""What every machine does: it runs its processes, suffers its fault, and tells the head what it measures."""

import json
import os
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from ..night import GRAPH
from .head import ENDED, Head
from .plan import COORDINATORS, ETCD_MEMBERS, HEAD, Plan, flags

SAMPLE_SECONDS = 1


class Member:
    def __init__(self, args):
        self.args = args
        self.rank = args.rank
        self.plan = Plan(args)
        self.cleanup = ExitStack()
        self.nodes = []
        self.line_to_head: socket.socket | None = None
        self.turn_to_send = threading.Lock()

    def take_part(self):
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        self.args.out.mkdir(parents=True, exist_ok=True)
        (self.args.out / "rank").write_text(str(self.rank))
        with self.cleanup:
            night = self.new_folder(self.args.scratch, "night")
            generate = ["generate", *self.plan.graph_flags(), "--jobs-only", "--out", night]
            self.plan.client.ask(*generate)
            jobs = (night / "jobs.jsonl").read_text().splitlines(keepends=True)[: self.args.jobs]
            (night / "jobs.jsonl").write_text("".join(jobs))

            if self.rank in ETCD_MEMBERS:
                self.start_etcd()
            head = Head(self.plan, night / "jobs.jsonl") if self.rank == HEAD else None
            if head:
                self.start_coordinator()
                head.start()
            self.join_head()
            if self.rank in COORDINATORS and not head:
                self.start_coordinator()
            self.nodes = [self.start_node(number) for number in range(self.plan.nodes_on(self.rank))]
            if self.rank in self.plan.checkers:
                in_background(self.check, jobs, night)
            if self.rank == self.plan.lost:
                in_background(self.after_jobs, self.args.lose_after, "lost", self.fall_silent)
            if self.rank == self.plan.slow:
                in_background(self.after_jobs, self.args.slow_after, "slowed", self.confine_to_one_core)
            self.watch_until_the_head_hangs_up()
        if head and not head.conclude():
            raise SystemExit(1)

    def new_folder(self, parent, name):
        folder = parent / name
        folder.mkdir(parents=True)
        self.cleanup.callback(shutil.rmtree, folder, ignore_errors=True)
        return folder

    def start(self, name, command, **options):
        with open(self.args.out / f"{name}.log", "w") as log:
            process = subprocess.Popen(list(map(str, command)), stderr=log, **options)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def start_etcd(self):
        plan = self.plan
        credentials = self.args.credentials
        peers = {rank: plan.listed({rank: port}, "https://") for rank, port in plan.etcd_peer_ports.items()}
        client_port = plan.etcd_client_ports[self.rank]
        settings = flags(
            name=self.rank,
            data_dir=self.new_folder(self.args.catalogue or self.args.scratch, "etcd"),
            listen_peer_urls=f"https://0.0.0.0:{plan.etcd_peer_ports[self.rank]}",
            initial_advertise_peer_urls=peers[self.rank],
            listen_client_urls=f"https://0.0.0.0:{client_port}",
            advertise_client_urls=plan.listed({self.rank: client_port}, "https://"),
            initial_cluster=",".join(f"{rank}={url}" for rank, url in peers.items()),
            pre_vote="true",
        )
        for side in ("", "peer-"):
            settings += [f"--{side}client-cert-auth", f"--{side}trusted-ca-file={credentials / 'ca.pem'}"]
            settings += [f"--{side}{kind}-file={credentials / kind}.pem" for kind in ("cert", "key")]
        self.etcd = self.start("etcd", ["etcd", *settings])

    def start_phantom(self, role, name, settings):
        common = flags(
            dir=self.new_folder(self.args.scratch, name),
            credentials=self.args.credentials,
            machine=f"machine-{self.rank:03}",
            advertise=self.args.addresses[self.rank],
            bind="0.0.0.0",
            tls="on",
        )
        return self.start(name, [self.args.binary, role, "--log-json", *common, *settings])

    def start_coordinator(self):
        settings = flags(
            port=self.plan.node_ports[self.rank],
            http_port=self.plan.http_ports[self.rank],
            etcd=self.plan.listed(self.plan.etcd_client_ports, "https://"),
        )
        self.start_phantom("coordinator", "coordinator", settings)

    def start_node(self, number):
        join = self.plan.listed(self.plan.node_ports)
        rack = self.plan.rack_of(self.rank)
        settings = flags(join=join, rack=rack, threads=self.args.threads, memory=self.args.memory)
        return self.start_phantom("node", f"node-{number}", [*settings, *flags(log_level="trace")])

    def join_head(self):
        deadline = time.time() + self.args.give_up
        while not self.line_to_head:
            try:
                self.line_to_head = socket.create_connection(
                    (self.args.addresses[HEAD], self.plan.figures_port)
                )
            except OSError:
                if time.time() > deadline:
                    raise
                time.sleep(0.2)

    @property
    def line(self) -> socket.socket:
        assert self.line_to_head, "the head has not been called yet"
        return self.line_to_head

    def tell(self, kind, **figures):
        """The head only ever listens. If it has hung up, the next wait for it finds that out."""
        line = json.dumps({"kind": kind, "rank": self.rank, "time": time.time(), **figures})
        with self.turn_to_send, suppress(OSError):
            self.line.sendall(line.encode() + b"\n")

    def check(self, jobs, night):
        if self.args.check_last:
            # Together the checkers ask about as often as forty analysts would.
            self.await_jobs(self.args.jobs, poll_seconds=5 * max(1, len(self.plan.checkers) / 40))
        team, number = divmod(self.plan.checkers.index(self.rank), self.plan.slices)
        share = night / "share.jsonl"
        share.write_text("".join(jobs[team :: self.plan.teams]))
        settings = flags(slice=f"{number}/{self.plan.slices}", tallies="/dev/stdout")
        verify = [self.args.binary, "verify-lifted", GRAPH, share, *self.plan.graph_flags(), *settings]
        environment = self.plan.client.environment
        checker = self.start("checker", ["nice", *verify], stdout=subprocess.PIPE, env=environment)
        for line in checker.stdout:
            if line.startswith(b"{"):
                self.tell("tally", **json.loads(line))
        try:
            _, status, usage = os.wait4(checker.pid, 0)
        except ChildProcessError:
            # The night has been given up.
            return
        complaint = (self.args.out / "checker.log").read_text()[-500:] or f"it ended with status {status}"
        seconds = usage.ru_utime + usage.ru_stime
        self.tell("checker", error=complaint if status else None, seconds=seconds, peak=usage.ru_maxrss << 10)

    def await_jobs(self, count: int, poll_seconds: float) -> None:
        while True:
            time.sleep(poll_seconds)
            with suppress(RuntimeError):
                listed = self.plan.client.ask("jobs")
                if listed and self.args.jobs - sum(job["state"] not in ENDED for job in listed) >= count:
                    return

    def after_jobs(self, count, what, fault):
        self.await_jobs(count, poll_seconds=0.5)
        fault()
        self.tell("fault", what=what)

    def fall_silent(self):
        """Stops the processes without closing their connections, which is how a destroyed machine looks."""
        for process in [*self.nodes, self.etcd]:
            process.send_signal(signal.SIGSTOP)

    def confine_to_one_core(self):
        core = str(max(os.sched_getaffinity(0)))
        for node in self.nodes:
            # It fails if a thread ends while it runs.
            while subprocess.run(["taskset", "-apc", core, str(node.pid)], capture_output=True).returncode:
                time.sleep(0.1)

    def watch_until_the_head_hangs_up(self):
        logs = [open(self.args.out / f"node-{number}.log") for number in range(len(self.nodes))]
        while not select.select([self.line], [], [], SAMPLE_SECONDS)[0]:
            self.tell("sample", **self.sample())
            for line in (line for log in logs for line in log.readlines()):
                if "a checkpoint is stored" in line and line.endswith("\n"):
                    self.tell("checkpoint", **json.loads(line))

    def sample(self):
        """No node is waited for, so the figures of one that has crashed can still be read."""
        tick = os.sysconf("SC_CLK_TCK")
        node_user = node_system = 0.0
        peaks = []
        for node in self.nodes:
            times = Path(f"/proc/{node.pid}/stat").read_text().rsplit(")")[-1].split()[11:13]
            node_user += int(times[0]) / tick
            node_system += int(times[1]) / tick
            status = Path(f"/proc/{node.pid}/status").read_text().splitlines()
            peaks += [int(line.split()[1]) << 10 for line in status if line.startswith("VmHWM")]
        ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
        user, nice, system, idle, disk_wait, hard, soft, stolen = (count / tick for count in ticks)
        paging = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
        interfaces = [line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        disk = shutil.disk_usage(self.args.scratch)
        return {
            "cores": len(os.sched_getaffinity(0)),
            "node_seconds": node_user + node_system,
            "node_user_seconds": node_user,
            "node_system_seconds": node_system,
            "machine_seconds": user + nice + system + hard + soft,
            "check_seconds": nice,
            "other_seconds": user + system + hard + soft - node_user - node_system,
            "disk_wait_seconds": disk_wait,
            "idle_seconds": idle,
            "stolen_seconds": stolen,
            "written": int(paging["pgpgout"]) << 10,
            "peak": sum(peaks),
            "largest_peak": max(peaks, default=0),
            "crashed": len(self.nodes) - len(peaks),
            # The busiest interface, since a tunnel's bytes also count on the interface that carries it.
            "sent": max(int(counts.split()[8]) for name, counts in interfaces if name.strip() != "lo"),
            "disk_used": disk.used,
            "disk_free": disk.free,
        }


def in_background(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()
