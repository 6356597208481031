# The tenth: where sixteen machines wait

The tenth is `benchmarks/machines.py large --edges 6e9 --vertex-count 3e8 --pad-bytes 128 --memory 25GiB --slices 7`, on 16 machines
of 8 cores, with no fault. 4da87425 took 619 s and was 47% busy. The aim is 240 s.

## The first question

**With full passes and no suspensions, where do the cores still wait?** One host cannot say. [The slow night](long-night.md) is 73% busy with the
build that was 47% busy on machines, since its nodes have two threads and lend each other their cores. Nor can it hold 3.75e8 edges on
each of sixteen nodes, which is what decides how many lanes fit. Fewer machines would have fewer message slots an edge, so the smallest
cluster that answers is the tenth's own. One run of 8f6c7d99, with the load's phases logged and one node profiled.
