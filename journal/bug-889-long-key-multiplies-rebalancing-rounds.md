# Bug 889: long key multiplies rebalancing rounds

State: open

Class: broken promise

Cause: Number of rounds

Known issue: On few workers, one text key of 1 KiB raises the rounds of rebalancing, from 5 to 34 at 1,008 ranges on one worker.

It is the remainder of [bug 775](bug-775-long-record-multiplies-rebalancing-rounds.md), as a model reviewer found.

## Symptom

One worker sorts 300,000 CSV records into 1,008 ranges in 34 rounds with that key, and in 5 without it.

## Why it is open

The limit on a round's samples takes the longest key for the size of each. A long row in a merged output has the same effect by the code, but was not run. No fix was attempted.

## Tests

The expected failure is `tests/reproductions/scale/bug_889_long_key_multiplies_rebalancing_rounds.py`.
