# Bug 636: verify does not check deduplicated records

State: open

Class: wrong answer

Cause: Verification

Known issue: `verify` checks only in a sample that the right records remain in a large deduplicated output, and not at all if the input is a dataset's version or has skipped files. It says so in a notice.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Cause

The output and the dropped records were only added up. Any choice of the records that remain has the right totals. An export was compared with totals that its own job had recorded.

## Fixed

- `check_kept_records` holds the output's records in a table, and looks up each input record. It finds a missing value, a record that should have lost, a wrong tie, and a duplicate in another extent. It is exact up to about 1.5 million output records and 1 GiB of input. Beyond that it takes a random shard of the output and the input's first 1 GiB, and a notice says so.
- An export is compared with the live totals that the dataset's log has for its version, which come from the source files. A compaction already was. A notice says if the log is gone.

## Cost

For a deduplicated output, the client reads up to 1 GiB again on one thread, with up to 256 MiB of memory, also with `--coordinator`.

## What remains

An exact check must bring each input record to the output record of its value, which is the sort itself. Passes over the input, one for each table, would take quadratic time. Spilling keys would need 40% of the input's size in the client's temporary directory. Neither was built. An input with retracted records or skipped files needs filters that the lookup lacks; a notice says that the choice was not checked.

## Tests

- `test_verify_finds_that_the_wrong_records_remain` in `tests/integration/test_deduplication.py`
- `test_verify_compares_an_export_with_the_log` in `tests/datasets/test_export_and_compact.py`
- The expected failure is in `tests/known_bugs/test_known_verification.py`.
