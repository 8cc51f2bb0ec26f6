# Bug 960: grown CSV copy with other quoting is sorted twice

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: A CSV copy with other quoting is sorted again with status 0 if it has also grown or changed, or if release 2.0 stored its original with quotes.

A model reviewer listed it as the remainder of [bug 569](bug-569-csv-with-other-quoting-is-sorted-twice.md). No fix was attempted.

## What is left to try

Keep the hashes of the first and last records without their quotes too. That finds a grown or cut copy of a new source.

## Tests

The expected failure is in `tests/known_bugs/test_known_repeated_deliveries.py`.
