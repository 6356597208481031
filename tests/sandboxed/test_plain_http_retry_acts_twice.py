"""A plain HTTP caller's late try arrives after its batch was removed, and after 300 other submissions."""

import json
import urllib.error
import urllib.request
from contextlib import suppress


from .rigs import Cluster, until, write_file


def test_a_late_try_does_not_bring_back_a_removed_batch() -> None:
    cluster = Cluster(2, "--failure-timeout", "30s")
    cluster.run("load", "g", "--edges", write_file("src,dst\n1,2\n"))
    url = f"{cluster.coordinator()['url']}/v1/batches"
    headers = {"Authorization": f"Bearer {cluster.operator}", "Content-Type": "application/json"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def submit(key: str) -> None:
        body = json.dumps({"key": key, "graph": "g", "jobs": [{"name": key, "algorithm": "cc"}]}).encode()
        with suppress(urllib.error.HTTPError):
            opener.open(urllib.request.Request(url, body, headers | {"Idempotency-Key": key})).read()

    submit("night")
    first = until("the job to end", lambda: cluster.ended("night"))["id"]
    for number in range(300):
        submit(f"other-{number}")
    cluster.run("rm", first)
    submit("night")
    again = [job["id"] for job in cluster.jobs() if job["name"] == "night"]
    assert not again, f"job {first} was removed, and the late try made it again as {again}"
