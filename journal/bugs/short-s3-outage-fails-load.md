# A node that could not reach S3 for six seconds failed a load

**State:** mended.

**How it showed.** In the check of the promises (P28). One machine of four was cut from S3 for 12 s as a load began, and the load failed as `invalid` after 6 s.

**Cause.** A request was repeated for 4 s, so that a wrong endpoint is reported soon. Whatever error it then had counted as the input's.

**Fix.** A read or a listing that meets an outage is repeated for two minutes (`io/src/tables/outage.rs`). The first listing of an endpoint that has never answered still fails at once.

**Test.** `test_a_load_outlasts_a_busy_server` in `python/tests/test_s3.py`, which failed before.

**Cost.** A node whose own `AWS_ENDPOINT_URL` is wrong failed a load after two minutes instead of 4 s. So did a node that [stays cut from S3](node-cut-from-s3-for-good.md), until the others were made to read its share.

**Attempt to break it.** By reading only. A load that is stopped ends its repeated request, and each try checks the object's version again. Nothing was found.
