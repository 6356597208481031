"""Which machine does what. Every machine works this out for itself, from the same flags."""

from ..night import Client

LOST = 0
HEAD = 1
COORDINATORS = [HEAD, 2]
ETCD_MEMBERS = [0, 1, 2]


class Plan:
    def __init__(self, args):
        self.args = args
        self.machines = len(args.addresses)
        if self.machines < 4:
            raise SystemExit("a large night needs four machines")
        self.nodes = args.nodes or self.machines
        self.lost = LOST if args.lose_after is not None else None
        # The last machines of a large cluster are spares, whose speed would not matter.
        self.slow = max(3, self.machines // 2) if args.slow_after is not None else None

        # A team checks some of the jobs, and each of its machines one slice of their shards.
        healthy = [rank for rank in range(self.machines) if rank not in (self.lost, self.slow)]
        self.slices = min(args.slices, len(healthy)) if args.model == "lifted" else 0
        self.teams = min(len(healthy) // self.slices, args.jobs) if self.slices else 0
        self.checkers = healthy[len(healthy) - self.teams * self.slices :]

        # The ports differ between machines, so that a rehearsal can run on one host.
        ports = iter(range(args.port, args.port + 11))
        self.figures_port = next(ports)
        self.etcd_peer_ports = {rank: next(ports) for rank in ETCD_MEMBERS}
        self.etcd_client_ports = {rank: next(ports) for rank in ETCD_MEMBERS}
        self.node_ports = {rank: next(ports) for rank in COORDINATORS}
        self.http_ports = {rank: next(ports) for rank in COORDINATORS}
        self.client = Client(args.binary, self.listed(self.http_ports, "https://"), args.credentials)
        self.client.environment["PHANTOM_CA"] = str(args.credentials / "ca.pem")

    def listed(self, ports, scheme=""):
        return ",".join(f"{scheme}{self.args.addresses[rank]}:{port}" for rank, port in ports.items())

    def nodes_on(self, rank):
        """A coordinator would be starved among many nodes, so its machine then has none."""
        is_crowded = self.nodes > self.machines
        hosts = [host for host in range(self.machines) if not (is_crowded and host in COORDINATORS)]
        return len(range(hosts.index(rank), self.nodes, len(hosts))) if rank in hosts else 0

    def rack_of(self, rank: int) -> str | None:
        return f"rack-{rank * self.args.racks // self.machines:02}" if self.args.racks else None

    def graph_flags(self):
        args = self.args
        return flags(
            model=args.model, edges=args.edges, vertex_count=args.vertex_count, pad_bytes=args.pad_bytes
        )


def flags(**values):
    """Words for a command line, from those of the values that are given."""
    return [f"--{name.replace('_', '-')}={value}" for name, value in values.items() if value is not None]
