# An old copy of the embedded store passed for the latest

**State:** mended. **Found by** a review of the known limits, and shown by an independent test.

**How it showed.** One machine of two missed a batch and a revocation. After a power cut the coordinator started on an older image, and that machine booted first. An id was used twice, and the token worked (P14, P20, P58).

**Cause.** With the embedded store, half of the voters were proof enough.

**Fix.** It has [etcd's rule](../voters.md), which allows for one machine with an old disk. If the embedded store is old, that machine is the coordinator's, so only its nodes are doubted. Once the catalogue has been seen to go back, every machine is, until it is sound again.

Telling a copy by its inodes was rejected, since an image of the whole disk keeps them. What is not covered is an old coordinator's disk together with another machine's, while every other witness is away.

**Test.** `with_the_embedded_store_one_machine_of_two_is_not_enough_after_a_power_cut`, and the model in `history/tests`.

**Cost.** After a power cut that kills one machine of two, nothing is answered until `accept-loss`. The same holds for one of three, if the coordinator shares a machine with a survivor.

**Attempt to break it.** It was among [the fixes to the catalogue](../bug-round.md#attempts-to-break-the-fixes) that an independent test tried to break.
