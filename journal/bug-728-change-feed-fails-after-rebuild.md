# Bug 728: change feed fails after rebuild

State: open

Class: broken promise

Cause: Change feed

Known issue: After a damaged night is rebuilt as advised, `read --since` fails for good from every earlier tag.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_728_change_feed_fails_after_rebuild.py`
