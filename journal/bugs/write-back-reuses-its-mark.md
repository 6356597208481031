# A write-back could replace acknowledged writes that it took for its own past

**State:** mended.

**How it showed.** In one of 3,000 seeds of the catalogue's model. A leader began to write back, and was cut off. The store went back to
another state, where it began again, in the same term, and was cut off again. A rival led on from the second head. When the store returned
to the first, which had one more acknowledged write, the rival took it for its ancestor and wrote over it.

**Cause.** A write-back kept its leader's old mark, so that the leader could know an unfinished one again. Two heads over different logs
thus had the same term and the same mark.

**Fix.** Every takeover has a mark of its own, which depends on the head that it replaces. The leader remembers the marks of its unfinished
write-backs, and no longer infers them (`catalogue/src/campaign.rs`).

**Test.** `crates/catalogue/tests/model.rs`, `nothing_is_replaced_or_mixed_with_long_writes_late_swaps_and_skipped_terms`, whose
seed 2363 failed before. None of 6,000 seeds fails now. Real etcd was not made to go back three times in this way.

**Cost.** None known.

**Attempt to break it.** Real members were put back while their leader was paused. It woke after its successor had recovered from the nodes and
gone on, and wrote over nothing. Three returns in a row were tried only in the model. The model's
checks are as strict as before.
