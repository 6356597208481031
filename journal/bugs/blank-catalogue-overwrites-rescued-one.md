# A blank catalogue was saved over a rescued one

**State:** mended. **Found by** an independent test of the operator's tools.

**How it showed.** etcd was emptied twice. The second time, the coordinator saved its blank catalogue under the name of the real one (P18, P82).

**Cause.** The file was named by the term alone, and a blank store lives its terms again.

**Fix.** It is named by the cluster and its latest stamp. A catalogue that has confirmed nothing is not saved.

**Test.** `crates/coordinator/src/cluster/tests/lost_catalogue.rs`, `no_saved_catalogue_has_the_name_of_one_with_other_writes`.

**Cost.** The files are no longer called `term-N.backup`.

**Attempt to break it.** It was among [the fixes to the catalogue](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
