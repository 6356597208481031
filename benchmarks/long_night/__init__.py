"""The long night: 200 jobs on a graph of 1e9 edges, on 16 nodes of 2 threads and 4 GiB, with TLS.

    cargo build --release --package phantom --package phantom-links
    python3 -m benchmarks.long_night           # as fast as loopback and this host's disk allow
    python3 -m benchmarks.long_night --slow    # links and disks as slow, for each core, as real machines'

It prints its figures as one line of JSON, once every row of every result has been checked. All costs are the
kernel's counts. The defaults are frozen, so that builds can be compared: add a flag instead of changing one.
"""
