# A disk that had been full for a second kept no tail for a minute

**State:** mended. **Found by** an independent attempt to break [the keeping of the embedded catalogue](embedded-catalogue-single-copy.md).

**How it showed.** On two machines, a job was done 15 s after that. It was lost with the coordinator's machine (P12).

**Cause.** A keeper that had failed was not tried for 60 s while any other was sound.

**Fix.** It is tried for each write that would otherwise be on one machine or in one rack. A write that it fails again is still carried out, so that `rm` can free its disk, but [waits to be confirmed](full-rack-keeps-no-catalogue.md).

**Test.** `the_second_of_two_machines_is_tried_again_for_each_write_after_it_has_failed`.

**Cost.** Each write waits for that try, which sends up to 5 MiB.

**Attempt to break it.** An independent test of the operator's tools found [freed-disks-keep-no-catalogue](freed-disks-keep-no-catalogue.md) and [repaired-rack-has-no-tail](repaired-rack-has-no-tail.md).
