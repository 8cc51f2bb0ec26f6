# Bug 982: step for misdelivered copy withdraws original

State: fixed

Class: wrong answer

Found by a model tester of the fixes as a lead, and reproduced by the test below.

## Symptom

Monday's file is delivered again as Tuesday's by mistake, and then overwritten with the right content. The printed `replace` step withdraws Monday's valid records.

## Cause

The step for a changed file whose old content has several holders always withdraws the original.

## Fix

A changed copy of another partition's source has that step only if its new content overlaps the source. Otherwise nothing tells a misdelivery from a correction of most records, so it has `keep` and `add`, and its message says when to withdraw the original.

## Cost

A correction of most records that arrives under a copy's name in another partition needs a `withdraw` by hand.

## Tests

- `test_changed_copy_replaces_its_original_only_if_they_overlap` in `tests/datasets/test_dataset_verdicts.py`
