"""A test for each open bug, on real processes. README.md says how they run and how to add one."""
