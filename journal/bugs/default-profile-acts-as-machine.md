# A default profile with a role acted as the machine

**State:** mended. **Found by** a test against a mock of the machine's role.

**Cause.** Only a profile that `AWS_PROFILE` named was refused for having no keys.

**Fix.** So is the default one, if it has any setting that says who acts: a role, a sign-in, a program, or half of a pair of keys. One with only a region or an endpoint still leaves the machine's role to act.

**Test.** The end of the test of profiles in `python/tests/test_s3_services.py`.
