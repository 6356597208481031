# Passing faults of S3 were taken for the user's mistake

**State:** mended.

**How it showed.** In the check of the promises (P44, P46, P61). A load, an export or a download failed at once as `invalid` when the body of a listing
was cut short, when S3 answered a removal with `InternalError` for one key, or when the leader had no file descriptor while it made a client.

**Cause.** An error was an outage only if it was on a list. A cut listing was on it, but did not count as a sign that the endpoint is the right one.
A download waited out no outage at all, except in a read or in its last copies.

**Fix.** An error is an outage unless it is known to be a mistake: S3 refused the request, or a setting is wrong (`explain` in `io/src/tables/s3.rs`).
Half an answer shows that the endpoint answers. A client whose certificates cannot be read is made again for 10 s, and that is an outage afterwards.
A download repeats each look at its folder, and takes a new turn, for five minutes, as a leader does.

**Test.** `only_an_error_that_is_known_to_be_a_mistake_is_no_outage` in `s3.rs`, and `test_a_download_outlasts_a_busy_server` in
`python/tests/test_s3.py`, beside `test_an_export_ends_though_each_key_is_removed_only_at_the_second_try`. All failed before.
Making the client again was tried only by hand, with an `SSL_CERT_FILE` that appeared after 3 s.

**Cost.** A server that has answered, and then keeps sending what cannot be understood, fails a command after two or five minutes instead of at once.
A machine without certificates is told so 10 s later for each try. A download that waits does not say why.

**Attempt to break it.** When one removal in thirteen was refused for its key, an export began its turn again and again, and had not ended after a minute.
Such a removal is now repeated by itself for 4 s, like any request that fails.

A second attempt compared some fifty mistaken commands before and after the fix. These still fail at once: a missing bucket or key, denied or expired
credentials, a wrong region, a closed or malformed endpoint, a removal that is denied for its key, a corrupt file, and an object that has changed or shrunk. It found two faults.

- An object whose `Content-Disposition` is not ASCII, or a server that ignores `Range`, was waited for although no try could differ. Both fail at once again
  (`an_object_that_is_always_served_in_a_way_that_cannot_be_read_is_no_outage` in `s3.rs`).
- Each step of a download had five minutes of its own, so `submit --out` with 200 jobs, eight at a time, would have taken two hours to report an outage that lasts.
  Once a step has given up, no other waits in the next five minutes (`an_outage_that_one_step_has_given_up_on_is_not_waited_out_again` in `outage.rs`).
  A read and a copy out of a turn keep their own patience, as before.

A web page in the place of a listing is still waited for by a process that S3 has answered, since a proxy may send one for a while.

No retry gave a wrong result. Through storms of seven kinds of fault, 26 loads of a listing of eight pages and 203 downloads and exports all succeeded, and after each of
24,000 writes `_SUCCESS` stood only beside one whole table. Two commands at one folder were not tried.
