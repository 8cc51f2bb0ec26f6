# Bug 854: long records make merge shuffle

State: open

Class: broken promise

Cause: Size limit of text records

Known issue: A merge sorts text outputs again, through scratch, once twelve times their longest records together exceed a task's memory.

It is the remainder of [bug 774](bug-774-long-record-makes-export-shuffle.md), as a model reviewer found.

## Symptom

A worker of 64 MiB sorts three outputs, each with one record of 2.5 MB. Their merge on that worker has maps, and shuffles as many bytes as the input has. The manual states this limit.

## Why it is open

Each stream of a merge reserves memory for its output's longest record, in every range. No fix was attempted.

## Tests

The expected failure is `tests/reproductions/late-fixes/bug_854_long_records_make_merge_shuffle.py`.
