# A profile that names a role acted with its plain keys

**State:** mended. **Found by** an independent test of the connectors.

**How it showed.** A profile had a wide user's keys, and a `role_arn` that narrowed them. Phantom read the bucket as the wide user, where the manual says that such a profile is refused.

**Cause.** It took any keys that it found, and looked for a role only if there were none.

**Fix.** A profile has no keys to act with if it names a role, a sign-in or a web identity, also when it is read again later. Keys beside `credential_process` are still taken, since AWS's tools prefer those in the file of credentials too.

**Test.** The test of profiles in `python/tests/test_s3_services.py`.

**Cost.** Whoever relied on such a profile must export its credentials, as the refusal says.
