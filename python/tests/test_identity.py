"""A job or a batch is not taken for one that a cluster made anew has given the same id."""

import pytest

import phantom

OWN = {"id": 1, "name": "a", "batch": 1, "state": "running", "submitted_at": 1}


@pytest.mark.parametrize(
    "act",
    [
        lambda batch: batch.wait(),
        lambda batch: batch.cancel(),
        lambda batch: batch.report(),
        lambda batch: batch.export("out"),
        lambda batch: batch["a"].wait(),
        lambda batch: batch["a"].cancel(),
        lambda batch: batch["a"].rerun(),
        lambda batch: batch["a"].remove(),
        lambda batch: batch["a"].report(),
        lambda batch: batch["a"].save("out"),
        lambda batch: batch["a"].export("out"),
    ],
)
def test_nothing_is_done_to_another_job_with_the_same_id(act):
    def command(name, *arguments, **options):
        assert name == "jobs"
        return [{**OWN, "state": "done", "submitted_at": 2}]

    with pytest.raises(phantom.NotFound, match="has forgotten"):
        act(phantom.Batch(command, {"id": 1, "jobs": [OWN]}))
