# Two embedded coordinators confirmed writes on the two sides of a cut

**State:** mended. **Found by** an independent attempt to break [the keeping of the embedded catalogue](embedded-catalogue-single-copy.md).

**How it showed.** A coordinator was started on the second of two machines while the first was only cut off. Both gave out the same ids (P15, P20).

**Cause.** Half of the voters may vouch by a lease because taking over deposes the last leader. A new embedded store deposes nobody.

**Fix.** Leases prove nothing for an embedded catalogue that the nodes have given back.

**Test.** `half_with_a_lease_cannot_vouch_for_an_embedded_catalogue_that_they_have_given_back`.

**Cost.** If half of the voters are lost with the coordinator, their nodes must return, if only blank, or the operator must run `accept-loss`.

**Attempt to break it.** An independent test of the operator's tools found [copied-folder-gives-two-leaders](copied-folder-gives-two-leaders.md).
