# Bug 993: closing the gaps of a directory sorts earlier nights

State: fixed

Class: wrong answer

Found by a model tester of the fixes. In release 2.0 any `--partition` releases them. It is a remainder of bug 980.

## Symptom

With nested partition names, `--partition 2027/03 --allow-empty` also sorts the nights of that directory that precede the dataset, with status 0.

## Cause

`only_closes_gap` in `sync/recorded_targets.cc` takes each pattern without a wildcard for an exact name, but `matches_partition` also matches every partition below a directory.

## Fix

A pattern is an exact name only if it includes the partition's last component.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_993_closing_gaps_of_a_directory_sorts_earlier_nights.py`
