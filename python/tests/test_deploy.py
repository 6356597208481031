"""The Dockerfile and the Helm chart, as far as they can be checked without Docker or Kubernetes."""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import helm_python as helm
import kubernetes_validate
import pytest
import yaml

ROOT = Path(__file__).parents[2]
CHART = str(ROOT / "deploy/helm/phantom")
EVERY_OPTION = {
    "imagePullSecrets": [{"name": "registry"}],
    "s3Secret": "aws",
    "inputClaim": "graphs",
    "outputClaim": "results",
    "etcd": {"clusterState": "existing", "nodeSelector": {"pool": "lasting"}},
    "storageClass": "local",
    "nodes": {"nodeSelector": {"pool": "big"}, "tolerations": [{"key": "big", "operator": "Exists"}]},
    "coordinators": {"flags": ["--keep-results=7d"]},
}

RACKS_AND_SPOT = {
    "rackLabel": "topology.kubernetes.io/zone",
    "spot": {"replicas": 1, "nodeSelector": {"a": "b"}},
}


def render(values, folder=CHART):
    with helm.Chart.load(folder) as chart:
        files = chart.render(values, name="night", namespace="graphs")
    texts = [text for name, text in files.items() if name.endswith(".yaml")]
    return [manifest for text in texts for manifest in yaml.safe_load_all(text) if manifest]


def test_the_dockerfile_passes_hadolint():
    subprocess.run([Path(sys.executable).with_name("hadolint"), ROOT / "Dockerfile"], check=True)


def test_the_chart_passes_helm_lint():
    assert helm.lint(CHART)["errors"] == []


@pytest.mark.parametrize(("values", "count"), [({}, 10), (EVERY_OPTION | RACKS_AND_SPOT, 12)])
def test_every_manifest_fits_kubernetes_schemas(values, count):
    manifests = render(values)
    assert len(manifests) == count
    for manifest in manifests:
        kubernetes_validate.validate(manifest, "1.34", strict=True)


def test_pods_keep_what_they_save_and_are_ready_only_once_they_serve() -> None:
    sets = [manifest["spec"] for manifest in render(EVERY_OPTION) if manifest["kind"] == "StatefulSet"]
    assert all(spec["volumeClaimTemplates"][0]["metadata"]["name"] == "data" for spec in sets)
    pods = {spec["serviceName"]: spec["template"]["spec"]["containers"][0] for spec in sets}
    assert pods["night-node"]["readinessProbe"]["httpGet"]["path"] == "/readyz"
    assert "--initial-cluster-state=existing" in pods["night-etcd"]["args"]
    for name in ["night-node", "night-coordinator"]:
        assert {"name": "output", "mountPath": "/output"} in pods[name]["volumeMounts"]


@pytest.mark.parametrize(
    ("running", "state"),
    [
        ({}, "new"),
        ({"spec": {"args": ["--initial-cluster-state=new"]}, "status": {"replicas": 3}}, "new"),
        ({"spec": {"args": ["--initial-cluster-state=new"]}, "status": {"readyReplicas": 2}}, "existing"),
        ({"spec": {"args": ["--initial-cluster-state=existing"]}, "status": {"replicas": 3}}, "existing"),
    ],
)
def test_etcd_is_said_to_exist_only_once_a_member_has_been_ready(
    tmp_path: Path, running: dict[str, object], state: str
) -> None:
    template = shutil.copytree(CHART, tmp_path / "phantom") / "templates/etcd.yaml"
    text, lookups = re.subn(r"lookup .* }}", ".Values.running }}", template.read_text())
    template.write_text(text)
    assert lookups == 1
    manifests = render({"running": running}, str(tmp_path / "phantom"))
    assert f"--initial-cluster-state={state}" in etcd_pod(manifests)["containers"][0]["args"]


def test_etcd_gets_its_own_hosts_and_the_flags_of_its_version() -> None:
    assert etcd_pod(render(EVERY_OPTION))["nodeSelector"] == {"pool": "lasting"}
    for image, prefix in [("etcd:v3.5.21", "--experimental-"), ("etcd:v3.6.4", "--"), ("etcd:3.10.0", "--")]:
        arguments = etcd_pod(render({"etcd": {"image": image}}))["containers"][0]["args"]
        assert f"{prefix}peer-skip-client-san-verification" in arguments


def etcd_pod(manifests: list[dict[str, Any]]) -> dict[str, Any]:
    (spec,) = [it["spec"] for it in manifests if it["spec"].get("serviceName") == "night-etcd"]
    return spec["template"]["spec"]


def test_pods_of_one_kind_never_share_a_host():
    pods = [manifest["spec"]["template"] for manifest in render({}) if manifest["kind"] == "StatefulSet"]
    assert len(pods) == 3
    for pod in pods:
        (rule,) = pod["spec"]["affinity"]["podAntiAffinity"]["requiredDuringSchedulingIgnoredDuringExecution"]
        assert rule["topologyKey"] == "kubernetes.io/hostname"
        assert rule["labelSelector"]["matchLabels"] == pod["metadata"]["labels"]


def test_the_pods_command_lines_make_a_working_cluster(isolated, tmp_path):
    values = {"nodes": {"replicas": 2, "threads": 1}, "coordinators": EVERY_OPTION["coordinators"]}
    (tmp_path / "manifests.json").write_text(json.dumps(render(values | RACKS_AND_SPOT)))
    isolated("as_pods.py", tmp_path)
