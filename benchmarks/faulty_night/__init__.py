"""The long night under each kind of fault, against the same night with none.

    cargo build --release --package phantom --package phantom-links
    python3 -m benchmarks.faulty_night                # every fault: 15 nights
    python3 -m benchmarks.faulty_night rack restarts  # only these, after the night with no fault

Each node is bound to its own share of the cores, so a machine that is lost takes its cores with it. It falls
silent, as one does that loses power. Each night prints one line of JSON, once every row of every result has
been checked. A job that fails, or a result that cannot be read at any time, ends the run with an error.

`stall` is the longest time after the load in which no job ended or passed its highest superstep, and
`load_stall` the same for the load's progress. `sent_gb` includes the answers to the polls that find those.
"""
