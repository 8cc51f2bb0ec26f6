# Bug 611: change feed repeats JSON member

State: open

Class: wrong answer

Cause: Change feed

Known issue: A JSON record that has a member `_change` gets a second one, so a parser can take an insertion for a deletion.

Found in release 2.0 by the model tester "public".

## Tests

- `tests/reproductions/public/bug_611_change_feed_repeats_json_member.py`
