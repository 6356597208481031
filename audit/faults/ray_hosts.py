"""Ray stops on one of its hosts and starts again, under a cluster that `phantom.ray` has started."""

import signal
from contextlib import contextmanager

from ..client import until
from ..testbed.on_ray import HostedProcess
from .fault import Target


def restart_ray(target: Target):
    return _restarted(target, signal.SIGTERM)


def kill_ray(target: Target):
    """Ray's head is not told, and has to miss the host."""
    return _restarted(target, signal.SIGKILL)


def kill_ray_under_coordinator(target: Target):
    return _restarted(target, signal.SIGKILL)


@contextmanager
def _restarted(target: Target, number: signal.Signals):
    """The node must then return unasked."""
    (node,) = target.machine.nodes
    assert isinstance(node, HostedProcess)
    node.host.stop(number)
    yield
    node.host.start()
    until(f"the node of {target.machine.name} to return with Ray", lambda: target.state_of(node) == "up")
