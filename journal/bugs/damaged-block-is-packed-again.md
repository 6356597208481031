# A damaged block could abort the node that left out its self-loops

**State:** mended. **Found by** the fuzzer of stored topologies.

**How it showed.** A block whose links were out of order, and that had one on its diagonal, failed an assertion. On a disk its checksum would have had to fit too.

**Cause.** [Taking the loops out](self-payments-are-dropped.md) packs the links again, which assumes their order.

**Fix.** The order is checked first.

**Test.** `fuzz_disk::topologies` in `testing/harness`.
