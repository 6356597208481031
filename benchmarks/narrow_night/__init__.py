"""The narrow night: whether a load and 200 jobs end at all, on 48 nodes with TLS and etcd.

    python3 -m benchmarks.narrow_night

Every link is so narrow that one exchange outlasts the failure timeout. One machine after another loses four
fifths of its time, and one is killed for good amid the jobs. It prints a line of JSON now and then, and exits
with 0 only once every row of every result has been checked. It needs root, `tc` and `etcd`, and four cores.
"""
