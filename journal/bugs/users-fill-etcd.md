# Two users within their quotas filled etcd, and nobody could lead

**State:** mended.

**How it showed.** `users_fill_etcd`: etcd raised `NOSPACE`, and refused every write from then on, removals and elections
too.

**Cause.** The log grew to three times its contents and was then written once more, and nothing knew of etcd's quota.

**Fix.** The store reads etcd's quota. The log is compacted before it and its copy would pass three quarters of that, and not
at all while the copy would not fit. New jobs are refused once the contents have 5/16 of the quota, and no user may hold more
than they leave free. If etcd is full all the same, its history is compacted, its members are defragmented and the alarm is
disarmed. Records of a write that was never committed are deleted by the next.

**Test.** `crates/catalogue/tests/room.rs`, `a_catalogue_that_takes_only_what_it_has_room_for_never_fills_its_store` and
`a_log_too_large_to_compact_in_its_store_can_still_be_emptied`, which overfill their store under the old rule for compaction;
`etcd.rs`, `the_room_follows_etcds_quota_and_an_etcd_that_was_filled_takes_writes_again`; and
`users_leave_room_in_the_catalogues_store_for_those_who_hold_little` in the coordinator. The reproduction says `held`.

**Cost.** A default etcd takes 640 MiB of catalogue, counted before compression, so a second user can be refused before their
256 MiB. A catalogue near that size is compacted more often.

**Attempt to break it.** The reproduction still says `held`. The rest is by reading. Room is made only once etcd refuses
everybody's writes, and no key is deleted, but other programs lose their history then, and are held up by a defragmentation
every 30 s for as long as etcd stays full. The quota is counted as if one catalogue had it all, so clusters that share an
etcd need a larger one than they will ever fill together.
