"""Runs a rendered chart's pods as processes, each with an address, a name and folders. See test_deploy.py."""

import json
import shutil
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

import networkx as nx

import phantom
from phantom._command import Command, binary


def command_line(pod: str, address: str, spec: dict[str, Any], folder: Path) -> list[str]:
    """Makes the pod's volumes, and returns what its container runs."""
    (container,) = spec["containers"]
    home = folder / pod
    for mount in container["volumeMounts"]:
        (home / mount["name"]).mkdir(parents=True, exist_ok=True)
    (secret,) = (volume["secret"] for volume in spec["volumes"] if "secret" in volume)
    for item in secret["items"]:
        shutil.copy(folder / "credentials" / item["key"], home / "credentials" / item["path"])

    argv = [*container.get("command", [binary()]), *container["args"]]
    host = "spot-host" if spec.get("nodeSelector") else f"host-{pod[-1]}"
    here = {"$(POD)": pod, "$(HOST)": host, "$(RACK)": f"zone-{pod[-1]}", "0.0.0.0": address}
    here |= {f"={mount['mountPath']}": f"={home / mount['name']}" for mount in container["volumeMounts"]}
    for written, meant in here.items():
        argv = [argument.replace(written, meant) for argument in argv]
    return argv


def start(pod, address, spec, folder):
    """Starts the pod's container, and returns the URL of its readiness probe."""
    subprocess.Popen(command_line(pod, address, spec, folder))
    (container,) = spec["containers"]
    probe = container["readinessProbe"]["httpGet"]
    (port,) = (port["containerPort"] for port in container["ports"] if port["name"] == probe["port"])
    return f"{probe.get('scheme', 'http').lower()}://{address}:{port}{probe['path']}"


def eventually(attempt):
    deadline = time.monotonic() + 120
    while True:
        try:
            return attempt()
        except (OSError, subprocess.CalledProcessError):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def main(folder):
    credentials = folder / "credentials"
    Command()("credentials", out=credentials, host="*.night-etcd.graphs.svc")
    manifests = json.loads((folder / "manifests.json").read_text())
    sets = [item["spec"] for item in manifests if item["kind"] == "StatefulSet"]
    (init,) = (item["spec"]["template"]["spec"] for item in manifests if item["kind"] == "Job")
    pods = [(f"{spec['serviceName']}-{i}", spec) for spec in sets for i in range(spec["replicas"])]
    addresses = {pod: f"127.0.1.{i}" for i, (pod, _) in enumerate(pods, 1)}
    hosts = [f"{addresses[pod]} {pod}.{spec['serviceName']}.graphs.svc\n" for pod, spec in pods]
    (folder / "hosts").write_text("".join(["127.0.0.1 localhost\n", *hosts]))
    subprocess.run(["mount", "--bind", folder / "hosts", "/etc/hosts"], check=True)

    probes = [start(pod, addresses[pod], spec["template"]["spec"], folder) for pod, spec in pods]
    eventually(lambda: subprocess.run(command_line("init", "", init, folder), check=True))
    for probe in probes:
        # Like the kubelet, this does not check certificates.
        eventually(
            lambda probe=probe: urllib.request.urlopen(
                probe, timeout=5, context=ssl._create_unverified_context()
            )
        )

    urls = ",".join(f"https://night-coordinator-{i}.night-coordinator.graphs.svc:7400" for i in range(2))
    token = (credentials / "token").read_text()
    cluster = eventually(
        lambda: phantom.connect(urls, token=token, ca=credentials / "ca.pem", staging=folder)
    )
    nodes = sorted((node["machine"], node["rack"], node["spot"]) for node in cluster.status()["nodes"])
    assert nodes == [("host-0", "zone-0", False), ("host-1", "zone-1", False), ("spot-host", "zone-0", True)]
    job = cluster.load("path", nx.path_graph(50)).bfs(0)
    assert job.to_arrow().num_rows == 50
    assert sorted(job.status().stored_on) == ["host-0", "host-1"]


if __name__ == "__main__":
    main(Path(sys.argv[1]))
