# Finding a machine that limps

**Problem.** On 16 machines, one link capped at 200 Mbit/s made a batch nine times as long, and `status` said that all was
well. A batch may last only half a minute, so a slow machine must be found in seconds. But shunning a healthy one stops
its group's passes, so it must almost never be found wrongly. [The document](../docs/slow-machines.md) has the rules.
