# Bug 697: nested CSV repairs splits one at a time

State: open

Class: hang

Cause: Number of rounds

Known issue: A CSV file whose records hold CSV repairs its wrong split guesses one at a time, in 34 rounds for 34 parts.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Tests

- `DISABLED_RoundsDoNotGrowWithTheNumberOfParts` in `src/text/part_boundaries_test.cc`, which `tests/known_bugs/test_known_text.py` runs as an expected failure
