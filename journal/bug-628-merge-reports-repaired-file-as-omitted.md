# Bug 628: merge reports repaired file as omitted

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "input".

[Bug 965](bug-965-merge-takes-next-delivery-for-a-repair.md) has the remainder.

## Symptom

The advised merge of an output and its repaired file still lists that file as omitted, so `read --strict` and `verify` fail for good.

## Cause

A merge removed only late files of an equal version from the inherited lists, and `verify` left out every input file with an omitted URL.

## Fix

A good file with records at the URL of an omitted or removed one is its repair, if `--input` names it by itself and only one such file is missing. The job prints a notice. A late file may have another change time. `verify` counts each file that the job has read.

The first attempt took any input file at that URL. An existing test refuted it: a depot may use one name every day, and a merge with the next day's directory would have hidden the loss.

## Cost

A repair cannot be told from the next delivery under the same name, if the command names that file beside the output.

## Tests

- `tests/reproductions/input/bug_628_merge_reports_repaired_file_as_omitted.py`
- `test_merge_with_the_missing_file_has_no_warning` in `tests/integration/test_merge_warnings.py`
