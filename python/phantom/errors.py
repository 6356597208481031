"""One exception for each kind of failure. Its text is the command line's, in Python's terms."""


class PhantomError(Exception):
    """Anything that Phantom reports."""


class InvalidInput(PhantomError, ValueError):
    """An argument, or a file that it names, is wrong."""


class AuthenticationFailed(PhantomError):
    """The token is missing, wrong or revoked."""


class Forbidden(PhantomError):
    """The token does not allow this."""


class NotFound(PhantomError, LookupError):
    """There is no such snapshot, job or batch."""


class NotInBatch(NotFound, KeyError):
    """A batch has no job of this name."""

    __str__ = NotFound.__str__


class TimedOut(PhantomError, TimeoutError):
    """A wait has run out of its `timeout`. The jobs go on."""


class Conflict(PhantomError):
    """The name is taken, or the thing is in the wrong state."""


class DataLost(PhantomError):
    """Both copies of something are gone. Load the snapshot again, or rerun the job."""


class Refused(PhantomError):
    """The cluster has too few machines, or too little memory or disk."""


class OverQuota(Refused):
    """The request would take its user over a quota. `Cluster.quotas` shows them."""


class Unavailable(PhantomError, ConnectionError):
    """The cluster cannot be reached. What it had accepted is kept."""


class JobFailed(PhantomError):
    """A job ended without a result."""


class JobCancelled(JobFailed):
    """A job was cancelled before it had a result."""


class WrongResult(PhantomError):
    """`verify` could not confirm a result."""


BY_KIND: dict[str, type[PhantomError]] = {
    "invalid": InvalidInput,
    "unauthenticated": AuthenticationFailed,
    "forbidden": Forbidden,
    "not_found": NotFound,
    "conflict": Conflict,
    "lost": DataLost,
    "refused": Refused,
    "over_quota": OverQuota,
    "busy": Unavailable,
    "not_leader": Unavailable,
    "unavailable": Unavailable,
}
