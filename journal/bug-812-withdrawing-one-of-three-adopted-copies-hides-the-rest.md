# Bug 812: withdrawing one of three adopted copies hides the rest

State: open

Class: wrong answer

Cause: Adoption

Known issue: Withdrawing one of three adopted copies of a file ends all warnings, and `read --strict` returns the other two.

Found in release 2.0 by the model tester "operator".

## Cause

`add_output` (`src/dataset/adoption_builder.cc`) records one `related_source`, and `src/sync/pending_update.cc` ends the entry once that is retracted, without looking for other live copies. `has_distinct_sources` (`output_selection.cc`) then turns off the reader's own check.

## Tests

- `tests/reproductions/operator/bug_812_withdrawing_one_of_three_adopted_copies_hides_the_rest.py`
