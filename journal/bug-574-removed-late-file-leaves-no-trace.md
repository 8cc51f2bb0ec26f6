# Bug 574: removed late file leaves no trace

State: fixed

Class: wrong answer

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Symptom

Removing a `late` or `unlisted` file before it is sorted ends its pending entry without a trace.

## Cause

A complete listing ended every `late` entry, and a search of the former inputs every `unlisted` one.

## Fix

An entry whose file is gone becomes `vanished`, until the file returns or is acknowledged.

## Cost

A late file that is renamed before any command has read it, and an unlisted directory whose files are moved into the input, need one acknowledgement.

## Tests

- `test_late_file_that_is_removed_before_it_is_sorted_has_vanished` in `tests/datasets/test_dataset_verdicts.py`
- `test_entry_of_a_former_directory_ends[move]`
