# Bug 963: correction in undated input is added without option

State: open

Class: wrong answer

Cause: Corrections

Known issue: Without `--changed-files replace`, a file of an undated input that is corrected in every record after the next night has started is sorted beside its old content with status 0.

A model reviewer listed it as the remainder of [bug 787](bug-787-correction-in-undated-input-is-added-to-original.md). No fix was attempted.

## What is left to try

The files equal those of a depot that reuses a name each night. Only a required declaration that the input reuses names would separate them, and every such schedule would have to add it.

## Tests

The expected failure is in `tests/known_bugs/test_known_repeated_deliveries.py`.
