"""A destination of exports that hangs, as a shared folder does when its server is away."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from ..testbed.disk import BlockDisk
from .fault import Target

EXPORTS = 3
"""More than any node has threads."""


@contextmanager
def hang_export_folder(target: Target):
    """Other work must go on meanwhile, and the exports must end when the folder is back."""
    workload = target.workload
    disk = BlockDisk(workload.record.folder / "machines" / workload.new_name("shared"))
    job = {"algorithm": "kcore"}
    batches = [workload.draft(workload.datasets[0].name, [job | {"k": k}]) for k in range(1, EXPORTS + 1)]
    for batch in batches:
        workload.submit(batch, wait=True)
    with ThreadPoolExecutor(EXPORTS) as pool:
        with disk.frozen():
            exports = [pool.submit(workload.export, batch, disk.path / batch.key) for batch in batches]
            time.sleep(2)
            yield
        for export in exports:
            export.result()
