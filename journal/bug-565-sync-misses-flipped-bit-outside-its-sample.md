# Bug 565: sync misses flipped bit outside its sample

State: fixed

Class: wrong answer

It is what release 2.0 left of [bug 31](bug-031-late-output-not-verified.md), as a model tester's review of the journal found.

## Symptom

A flipped bit outside the 256 MiB that a sync samples leaves it at status 0, where 1.3 exited with 1.

## Cause

Release 2.0 replaced the nightly script's verification by a random share of 256 MiB.

## Fix

The nightly command again reads what 1.3 read: all outputs of its night that it has not just committed, and the later outputs of the three preceding nights. The rest keeps the random share, as only a read of everything would find all decay; 1.3 did not read those either.

## Cost

A repeated command reads its whole night on its own host. `--verify-bytes` limits it to that share.

## Tests

- `test_command_reads_its_night_and_the_recent_late_outputs` in `tests/datasets/test_nightly_damaged_outputs.py`
