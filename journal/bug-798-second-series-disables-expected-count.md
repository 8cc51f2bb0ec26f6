# Bug 798: second series disables expected count

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "ledger-finds".

## Symptom

With a second series, `--expect-records` is checked against that series, and a short night is committed.

## Cause

`{partition}` matched the other series' names, whose last became the newest partition.

## Fix

A partition belongs to a command only if `--output` formats its recorded key to its name. See [the decision](partition-keys-and-series.md).

## Cost

None.

## Tests

- `tests/reproductions/ledger-finds/bug_798_second_series_disables_expected_count.py`
