"""One night of any size, on a graph that is generated inside the cluster, with every answer checked.

    benchmarks/machines.py large --addresses a,b,c,d --rank 0 --credentials DIR --binary PATH \\
        --scratch DIR --out DIR --edges 6e10 --vertex-count 3e9 --slow-after 50 --lose-after 100

Run the same command on each of four machines or more, each with its own --rank. The credentials must name
the first three addresses as hosts. Everything uses TLS, except the figures that are sent to the head.

    machines 0, 1 and 2    each run a member of etcd
    machine 0              falls silent for good after --lose-after jobs have ended
    machine 1              is the head: it runs the leading coordinator and the client, and prints the figures
    machine 2              runs a standby coordinator
    the middle machine     is confined to one core after --slow-after jobs have ended
    all the healthy ones   check the results as they come, at a low priority, with `phantom verify-lifted`

A checked result is removed when a disk runs short. docs/real-size.md has the settings for each size.
"""

from pathlib import Path

from .member import Member


def add_arguments(parser):
    parser.set_defaults(command=lambda args: Member(args).take_part())
    add = parser.add_argument
    add("--addresses", type=lambda text: text.split(","), required=True)
    add("--rank", type=int, required=True, help="this machine's position among the addresses")
    add("--credentials", type=Path, required=True, help="a copy of the same folder on every machine")
    add("--binary", required=True)
    add("--scratch", type=Path, required=True, help="for the nodes' folders, which are deleted afterwards")
    add("--catalogue", type=Path, help="for etcd, best on another disk [default: --scratch]")
    add("--out", type=Path, required=True, help="for logs, and the head's figures")
    add("--port", type=int, default=7300, help="the first of 11 ports")

    add("--model", default="lifted", help="only a lifted graph's answers are checked")
    add("--edges", required=True)
    add("--vertex-count")
    add("--pad-bytes", default="0")
    add("--mirroring", default="partial")
    add("--jobs", type=int, default=200, help="run only the first so many")
    add("--groups", help="for `submit`")

    add("--nodes", type=int, help="in all; with more than one a machine, 1 and 2 have none")
    add("--racks", type=int, help="deal the machines to this many racks, in runs [default: no labels]")
    add("--threads", help="of each node")
    add("--memory", help="of each node; leave the checker 3 GiB and 8 bytes for each vertex of its slice")
    add("--slices", type=int, default=16, help="how many machines share the check of one result")
    add("--check-last", action="store_true", help="begin the check when the jobs end; disks must hold all")
    add("--spare-gb", type=float, default=8, help="remove checked results when a disk has less free")

    add("--lose-after", type=int, metavar="JOBS")
    add("--slow-after", type=int, metavar="JOBS")
    add(
        "--give-up", type=float, default=1800, metavar="SECONDS", help="end the night then, however far it is"
    )
