"""A column chunk takes 40 s to come from S3, over a link that never pauses."""

import io

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from audit.testbed.network import throttled

from .rigs import Cluster
from .rigs.machines import Machine
from .rigs.slow_links import sent_twice, start_s3, trouble


@pytest.mark.slow
@pytest.mark.needs("tc")
def test_a_load_waits_for_a_slow_link_to_s3():
    store = Machine("store", 1)
    s3 = start_s3(store)
    random = np.random.default_rng(1)
    payers = random.choice(random.integers(0, 2**62, 100_000), 600_000)
    file = io.BytesIO()
    pq.write_table(pa.table({"src": payers, "dst": payers % 2}), file, use_dictionary=["dst"])
    s3.put_object(Bucket="lake", Key="edges.parquet", Body=file.getvalue())
    cluster = Cluster(1)

    with throttled(store.name, mbit=1):
        symptom = sent_twice(store, len(file.getvalue()))
        seen = trouble(cluster, "load", "g", "--edges", "s3://lake/edges.parquet", symptom=symptom)
    assert not seen, f"the file is not loaded: {seen}"
