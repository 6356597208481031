# A password in an `--etcd` URL showed in `status`

**State:** mended.

**How it showed.** By reading: `status` gives each coordinator's command line, and errors repeat the URL.

**Cause.** The URL was taken as it came, although etcd's users are not supported.

**Fix.** `coordinator`, `up` and `catalogue restore` refuse a URL with a user name or a password, without repeating it.

**Test.** `tests/cluster/backups.rs`, `a_password_in_etcds_url_is_refused_and_not_repeated`, which gets another error without
the fix.

**Cost.** A proxy in front of etcd cannot ask for a password. Client certificates work.

**Attempt to break it.** `up` refused, without repeating it, a password in a second URL, in a URL with no scheme, and one
with a slash in it.
