# Bug 597: filter on record column seeks member

State: fixed

Class: wrong answer

Found in release 2.0 by the model testers "public", "specs" and "clients".

## Symptom

If a JSON key member is named `record`, a filter on the column of whole records seeks in that member
and returns no rows.

## Cause

A column was taken for the key's member by its name alone.

## Fix

Only a column that `column_types` names has a member's values.

## Cost

None.

## Tests

- `tests/reproductions/public/bug_597_filter_on_record_column_seeks_member.py`
- `tests/reproductions/specs/bug_597_table_seek_confuses_record_column_with_json_key.py`
- `tests/reproductions/clients/bug_597_jsonl_key_named_record_loses_rows.py`
- `test_filter_on_whole_json_lines_does_not_seek_in_a_member`
