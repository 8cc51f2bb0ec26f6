# Bug 877: step for misdelivered copy withdraws a file of the same night

State: fixed

Class: wrong answer

Found by a model tester of the fixes as a lead, and reproduced by the test below. Release 2.0 has no such step.

## Symptom

`b.dat` is delivered with the content of its night's `a.dat` by mistake, and then overwritten with the right content. The printed `replace` step withdraws the valid records of `a.dat`.

## Cause

The fix of [bug 982](bug-982-step-for-misdelivered-copy-withdraws-original.md) applied only to a copy from another partition.

## Fix

A changed copy has a `replace` step only if its new content overlaps the original, or if the original has left the input of the same partition. The first attempt lacked the second condition; the ledger test showed that a file which is renamed and then corrected needs the step.

## Cost

As for bug 982. If the misdelivered file was the one that was sorted, it has both steps, and its message names the other holder: nothing tells that from a correction after a resend.

## Tests

- `test_changed_copy_replaces_its_original_only_if_they_overlap` in `tests/datasets/test_dataset_verdicts.py`
