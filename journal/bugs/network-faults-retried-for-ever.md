# Work that met a fault of the network was tried every 200 ms for ever

**State:** mended. **Found by** reading.

**How it showed.** On the state machine, a pass whose every attempt breaks at once never failed, and stopped the other passes of its group five times a second. Two machines cannot spare a node, and some faults name none.

**Cause.** `Runs::count_fault` took it that the network heals, or the ring closes around the break.

**Fix.** `runs/setbacks.rs` counts the faults of each load, layout, pass and sum. From the fourth its tries are 200 ms apart, doubling to 16 s, and `jobs` shows the last fault. At the 32nd it fails with that.
Other work does not wait. A fault is not counted under strain, or if its peer is busy, silent or out. Progress forgives all, and so does a death under some work, or a link that is found cut or healed.

**Rejected.** Eight tries, as for other faults. With these gaps they would be over in ten seconds, and a fault may cost only time.

**Test.** The last two in `crates/coordinator/src/cluster/tests/setbacks.rs`.

**Cost.** After many such faults, work goes on up to 16 s later than their cause has passed.
