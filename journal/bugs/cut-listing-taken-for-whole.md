# A listing that was cut short was taken for the whole folder

**State:** mended.

**Found by** an independent test of the connectors.

**How it showed.** From a server with only the first version of ListObjects, 1,000 of 1,100 parts loaded. A proxy's web page in the place of a later page did the same.

**Cause.** `object_store` never reads `IsTruncated`, and has a default for every field of the answer. So any XML without a token is the last page.

**Fix.** The connection that all three clouds use checks each answer to a listing (`objects/pages.rs`). One that is no listing is an outage, and is asked for again. One that is cut and has no token is refused, unless it has all the names that were wanted.
Paging by `marker` was not added, since the library signs its requests before they reach that layer.

**Test.** `a_listing_that_says_that_it_is_cut_is_not_taken_for_whole` and `an_answer_that_is_no_listing_is_an_outage`.

**Cost.** Each page is scanned once more. That was not timed.
