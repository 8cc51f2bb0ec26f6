# Bug 887: sync misses damage of its earlier output

State: fixed

Class: broken promise

Cause: Verification

A model tester found it by reading. It is a regression of commit 08e29940: release 2.0 exits with 1.

## Symptom

A sync sorts two nights, and a range file of the first is deleted during the second's job. The sync exits with 0. By the code, each round of `--watch` starts without job ids, so only the round that committed an output skips it.

## Cause

`check_metadata` (`src/sync/output_checks.cc`) skipped the listing for every job in `verified_job_ids`, but only the last job's commit has just listed its output.

## Fix

It skips the listing only if the command has run exactly one job.

## Cost

A sync with several jobs lists each new output once more, as in 2.0.

## Tests

- `tests/reproductions/scale/bug_887_sync_misses_damage_of_its_earlier_output.py`
