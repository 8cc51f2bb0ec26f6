# Bug 887: sync misses damage of its earlier output

State: open

Class: broken promise

Cause: Verification

Known issue: A sync on S3 that runs several jobs exits with 0 if a range file of one of its outputs is deleted or truncated during a later job. The next sync reports it, and a read of that file fails.

A model tester found it by reading. It is a regression of commit 08e29940: release 2.0 exits with 1.

## Symptom

A sync sorts two nights, and a range file of the first is deleted during the second's job. The sync exits with 0. By the code, each round of `--watch` starts without job ids, so only the round that committed an output skips it.

## Why it is open

`check_metadata` (`src/sync/output_checks.cc`) skips the listing for every job in `verified_job_ids`, but only the last job's commit has just listed its output. Skipping only that one would fix it. No fix was attempted.

## Tests

The expected failure is `tests/reproductions/scale/bug_887_sync_misses_damage_of_its_earlier_output.py`.
