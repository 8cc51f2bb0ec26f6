# Bug 962: correction that moves between first inputs is added

State: open

Class: wrong answer

Cause: Corrections

Known issue: If a file moves between two inputs without a placeholder that the dataset's first command named, or in an `--input-list`, and is corrected there, the dataset holds both contents with status 0.

A model reviewer listed it as the remainder of [bug 575](bug-575-undeclared-move-of-undated-input-keeps-old-records.md). No fix was attempted.

## What is left to try

A new file is `ambiguous` if a source with its name has left another input of the same partition. Depots that reuse one name, and are archived one by one, would get false reports.

## Tests

The expected failure is in `tests/known_bugs/test_known_repeated_deliveries.py`.
