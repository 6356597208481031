# Spark's LZ4 was called damaged

**State:** mended.

**Found by** an independent test of the clients and connectors.

**How it showed.** Parquet with `compression=lz4` and a page of more than 256 KiB was refused.

**Cause.** Hadoop puts several chunks in one block, and the library expects one.

**Fix.** That framing is read here.

**Test.** `python/tests/test_readers.py`, `test_sparks_lz4_pages_may_have_several_chunks`.

**Cost.** This codec now goes through the streaming decoder, which may be slower.

**Attempt to break it.** None yet.
