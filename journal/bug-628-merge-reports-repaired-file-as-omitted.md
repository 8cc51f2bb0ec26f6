# Bug 628: merge reports repaired file as omitted

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "input".

[Bug 838](bug-838-merge-reports-repair-without-evidence-as-omitted.md) has the remainder.

## Symptom

The advised merge of an output and its repaired file still lists that file as omitted, so `read --strict` and `verify` fail for good.

## Cause

A merge removed only late files of an equal version from the inherited lists, and `verify` left out every input file with an omitted URL.

## Fix

A good file at the URL of an omitted one is its repair if it starts with the records that were readable, whose hashes the manifest keeps. A late file may have another change time. `verify` counts each file that the job has read.

The first attempt took any input file at that URL. An existing test refuted it: a depot may use one name every day, and a merge with the next day's directory would have hidden the loss. The second took a file that `--input` names by itself, which caused [bug 965](bug-965-merge-takes-next-delivery-for-a-repair.md).

## Cost

See bug 965.

## Tests

- `tests/reproductions/input/bug_628_merge_reports_repaired_file_as_omitted.py`
- `test_only_the_repair_of_an_omitted_file_ends_its_warning` in `tests/integration/test_merge_warnings.py`
