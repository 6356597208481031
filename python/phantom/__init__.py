"""Phantom from Python.

    with phantom.local(nodes=4) as cluster:
        graph = cluster.load("payments", edges, vertices)
        ranks = graph.pagerank(where="risk >= 0.5").to_pandas()

Every call runs the `phantom` command that is installed with this package, so Python and the shell share one
client: the same failover and the same TLS.
"""

from .batch import Batch
from .cluster import Cluster, LocalCluster, connect, local
from .errors import (
    AuthenticationFailed,
    Conflict,
    DataLost,
    Forbidden,
    InvalidInput,
    JobCancelled,
    JobFailed,
    NotFound,
    OverQuota,
    PhantomError,
    Refused,
    TimedOut,
    Unavailable,
    WrongResult,
)
from .graph import Graph
from .jobs import Job, JobStatus
from .offline import command, estimate, verify
from .synthetic import Generated, generate

__all__ = [
    "AuthenticationFailed",
    "Batch",
    "Cluster",
    "Conflict",
    "DataLost",
    "Forbidden",
    "Generated",
    "Graph",
    "InvalidInput",
    "Job",
    "JobCancelled",
    "JobFailed",
    "JobStatus",
    "LocalCluster",
    "NotFound",
    "OverQuota",
    "PhantomError",
    "Refused",
    "TimedOut",
    "Unavailable",
    "WrongResult",
    "command",
    "connect",
    "estimate",
    "generate",
    "local",
    "verify",
]
