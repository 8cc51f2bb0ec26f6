# Bug 635: unique keeps both paddings of one value

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads".

## Symptom

`--unique` keeps a value twice if it is padded with spaces and with NUL bytes, although `read --key` takes both for one.

## Cause

Values were compared as stored, although `--key` takes both paddings for one value.

## Fix

A job or read fails if two consecutive groups first differ only in the padding of a nonempty text without control bytes; `--unique FIELD:exact` declares them different. Merging them was rejected: binary ids such as 0x41424300 and 0x41424320 would lose a record, and with a second field the duplicates are not adjacent. A value with a control byte right after the same text sorts between the two paddings, and hides them from the check; such a field is no text.

## Cost

One comparison for each record. False refusals: none among 512 binary ids at intervals of 0x20; random ids were refused until [bug 947](bug-947-unique-refuses-binary-ids.md) was fixed. Release 2.0 cannot read an output that was sorted with `:exact`.

## Tests

- `tests/reproductions/dataset-leads/bug_635_unique_keeps_both_paddings_of_one_value.py`
- `test_text_with_two_paddings_is_refused_unless_it_is_exact` in `tests/integration/test_deduplication.py`
