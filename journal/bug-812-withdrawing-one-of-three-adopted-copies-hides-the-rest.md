# Bug 812: withdrawing one of three adopted copies hides the rest

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "operator".

## Symptom

Withdrawing one of three adopted copies of a file ends all warnings, and `read --strict` returns the other two.

## Cause

The entry named one other source, and ended when that was retracted.

## Fix

The sync then looks for another live source with the file's records, and names that.

## Cost

Two searches of the source tables for each such entry.

## Tests

- `tests/reproductions/operator/bug_812_withdrawing_one_of_three_adopted_copies_hides_the_rest.py`
