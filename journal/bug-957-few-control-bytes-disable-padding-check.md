# Bug 957: few control bytes disable padding check

State: open

Class: wrong answer

Cause: Keys of a read

Known issue: `--unique` silently keeps a text id with both paddings if over 256 of the first 4,096 values of its range or read have a control byte, however few that is of all.

Found by a model tester of the fixes. Release 2.0 keeps both in every case. The fix of bug 635 had refused this input, and that of bug 947 opened it again.

## Cause

`DuplicateRule::sample_group` (`src/output/duplicate_rule.cc`) samples the first groups in key order, where values that start with a tab or NUL byte are. `check_padding` then ignores the field for the rest of the range or read. Counting all groups so far would avoid most of that bias.

## Tests

- `tests/reproductions/regressions/bug_957_few_control_bytes_disable_padding_check.py`
