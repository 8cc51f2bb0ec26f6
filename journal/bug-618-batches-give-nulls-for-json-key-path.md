# Bug 618: batches give nulls for JSON key path

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "specs".

## Symptom

`column_types` with a JSON key's path, such as `parcel.id`, gives a column of nulls without an
error.

## Cause

Arrow's JSON reader takes a name for a top-level member.

## Fix

A name with a dot raises `ValueError` once a record has an object or an array under its first
component, and the error names the types that read it. A top-level member with a dot in its name
still works.

## Cost

One search of each record for each such name.

## Tests

- `tests/reproductions/specs/bug_618_batches_give_nulls_for_json_key_path.py`
- `test_column_types_take_members_with_dots_but_no_paths`
