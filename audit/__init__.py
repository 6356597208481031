"""An audit of Phantom from outside: real processes under load and faults, held against docs/promises.md.

- `testbed` runs a cluster on this host, with a network namespace and a disk for each machine.
  Its catalogue is in etcd or embedded, or Ray starts it. Its `warden` cleans up after a signal.
- `workload` plays the honest users, on the graphs and jobs of `inputs` and `shapes`, through `client`.
  `early` submits a batch while its snapshot loads, and `watchers` follow the jobs and the status.
- `faults` is everything that can go wrong, hostile users and strangers included. `nemesis` schedules it.
- All of these only write down what happened, in the `record`. The `checker` judges it afterwards.
- `campaign` runs many audits side by side, and `planted` puts bugs into Phantom for the audit to find.

It uses Python's standard library only, and shares no code with Phantom except `phantom verify`.
"""
