# Bug 633: reader denied the log misses late output

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads". A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 also listed it.

## Symptom

On S3, a reader that is denied the dataset's log reads an adopted output without its late outputs, and `--strict` passes.

## Cause

A denied log counts as none, because a policy may cover only a standalone output, and an adopted manifest names no dataset.

## Fix

Adoption puts the empty object `_adopted` into each output on S3, and a reader without the log warns of it. Vacuum adds it where release 2.0 or a crash has left none. A warning for each denial would fail `--strict` for every standalone output under a narrow policy.

## Cost

One more request for a standalone output on S3, and one for each adopted output in a vacuum. An output that release 2.0 adopted has no marker before the next vacuum.

## Tests

- `tests/reproductions/dataset-leads/bug_633_reader_denied_the_log_misses_late_output.py`
- `test_policy_for_one_prefix_warns_of_an_adopted_output` in `tests/datasets/test_dataset_read.py`
