"""A night from many small Parquet files in S3, with string ids and a wide table.

    python3 -m benchmarks.file_night --scale 0.01

At full size it has 100,000 files, 1e7 accounts of 1 KB in 400 columns, and 2e8 edges, on 8 nodes of 4 GiB.
It loads them, runs a batch, loses a machine for good amid the jobs, exports to S3, and verifies the export.
It prints a line of JSON for each phase, and exits with 0 only if every row is right. It needs SeaweedFS's
`weed`, which `scripts/setup` installs, and at full size about 90 GB of disk.
"""
