# Bug 611: change feed repeats JSON member

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "public".

## Symptom

A JSON record that has a member `_change` gets a second one, so a parser can take an insertion for a deletion.

## Cause

The encoder appended the member without looking at the record.

## Fix

The feed fails at such a record, and advises `--changes`. Another name would have to be chosen before the first record, which takes a pass over all of them.

## Cost

One search for `_change` and `\u` in each changed JSON record.

## Tests

- `tests/reproductions/public/bug_611_change_feed_repeats_json_member.py`
- `test_json_record_gets_no_second_change_member` in `tests/datasets/test_dataset_feed.py`
