# Bug 957: few control bytes disable padding check

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 keeps both in every case. The fix of bug 635 had refused this input, and that of bug 947 opened it again.

## Symptom

`--unique` silently keeps a text id with both paddings if over 256 of the first 4,096 values of its range or read have a control byte, however few that is of all.

## Cause

`DuplicateRule::sample_group` (`src/output/duplicate_rule.cc`) samples the first groups in key order, where values that start with a tab or NUL byte are. `check_padding` then ignores the field for the rest of the range or read.

## Fix

After the first 4,096 groups, every 61st is sampled with that weight, so the share of binary values is that of all groups so far.

## Cost

One value in 61 is inspected. A pair that closely follows such values is still missed: [bug 975](bug-975-padding-check-misses-pair-after-control-bytes.md).

## Tests

- `tests/reproductions/regressions/bug_957_few_control_bytes_disable_padding_check.py`
