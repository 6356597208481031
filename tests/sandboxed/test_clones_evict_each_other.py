"""Of two nodes with one name the second is turned away, even if both have the same address and paths."""

import socket
import subprocess

from .rigs import BINARY, SCRATCH, Cluster, wait_for


def test_a_clone_in_another_container_of_the_same_host_is_turned_away():
    cluster = Cluster(2)
    model = cluster.nodes()[0]["command"]
    folder = SCRATCH / "volume"
    folder.mkdir()
    with socket.create_server(("127.0.0.1", 0)) as reserved:
        port = reserved.getsockname()[1]
    logs = {bind: SCRATCH / f"{bind}.log" for bind in ["127.0.0.2", "127.0.0.3"]}
    for bind, log in logs.items():
        container = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            f'mount -t tmpfs -o mode=700 none {folder} && exec "$@"',
            "-",
        ]
        identity = ["--name", "clone", "--machine", "clone", "--dir", folder, "--advertise", "127.0.0.2"]
        access = ["--join", model[model.index("--join") + 1], "--credentials", cluster.folder / "credentials"]
        node = [BINARY, "node", "--threads", "1", "--bind", bind, "--port", str(port), *identity, *access]
        subprocess.Popen([*container, *node], stderr=log.open("w"))

    def is_one_refused():
        return any("is already up" in log.read_text() for log in logs.values())

    assert wait_for(is_one_refused, 30), f"they evict each other: {cluster.nodes()}"
