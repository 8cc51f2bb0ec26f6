# Bug 607: indented lines have only null keys

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "public".

## Symptom

Indented lines, such as those of `uniq -c`, have only null keys, so they stay unsorted with status
0, and `--unique` keeps one.

## Cause

An empty field counted as present.

## Fix

In `lines`, only a nonempty field does, so the rule of bug 606 applies.

## Cost

As for bug 606. Fields that only some lines shift, as in syslog's dates, still follow the documented
single delimiter.

## Tests

- `tests/reproductions/public/bug_607_indented_lines_have_only_null_keys.py`
- `test_ambiguous_file_is_refused_with_advice_that_works`
- `test_similar_ordinary_file_is_sorted`
