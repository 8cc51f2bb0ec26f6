# Bug 618: batches give nulls for JSON key path

State: open

Class: wrong answer

Cause: Arrow readers in Python

Known issue: `column_types` with a JSON key's path, such as `parcel.id`, gives a column of nulls without an error.

Found in release 2.0 by the model tester "specs".

## Tests

- `tests/reproductions/specs/bug_618_batches_give_nulls_for_json_key_path.py`
