# Bug 532: template glob takes files of another partition

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "datasets".

## Symptom

With `{partition}-*.dat`, `north` also takes the files of `north-east`, which is then empty or doubled with status 0.

## Cause

The glob stayed in each partition's input, where it matched longer names.

## Fix

Two partitions whose templates lead to one file are both refused, and a glob that is only recorded yields to a template. See [the decision](partition-keys-and-series.md).

## Cost

Such a template needs a narrower glob. So does a partition name that is a glob for another, such as `d[1]` beside `d1`.

## Tests

- `tests/reproductions/datasets/bug_532_template_glob_takes_files_of_another_partition.py`
- `test_recorded_glob_takes_no_file_of_a_later_partition`
