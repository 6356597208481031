"""Starts a cluster on Ray as a user's program does, says where it is, and keeps it until it is killed.

It runs as a process of its own, since the audit imports neither Ray nor Phantom's package.
"""

import json
import signal
import sys

import ray

import phantom.ray


def main(address: str, folder: str, memory: str):
    ray.init(address=address, _node_ip_address=address.partition(":")[0], log_to_driver=False)
    cluster = phantom.ray.start(memory=memory, dir=folder)
    started = {"url": cluster.url, "credentials": str(cluster.credentials), "status": cluster.status()}
    print(json.dumps(started), flush=True)
    signal.pause()


if __name__ == "__main__":
    main(*sys.argv[1:])
