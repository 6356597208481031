"""Following the money, on the payments that `phantom generate --fraud` writes.

    python3 -m benchmarks.money account  # questions about one account, by HTTP, command line and Python
    python3 -m benchmarks.money jobs     # single jobs on one node, in turn with DuckDB, and then other peers
    python3 -m benchmarks.money night    # the analysts' night, with `partial` and with `full` mirroring
    python3 -m benchmarks.money kinds    # the same on a year of payments, and then each kind of job by itself
    python3 -m benchmarks.money windows  # jobs of `rows`, in turn with DuckDB's window functions
    python3 -m benchmarks.money year     # three nights of a year of payments, with an export

Phantom's time is that of `submit --wait`, which stores the result. A peer's graph and result are in memory.
Each run is given as seconds/core-seconds. DuckDB checks answers, and a wrong one ends the benchmark.
"""
