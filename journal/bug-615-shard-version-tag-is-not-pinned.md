# Bug 615: shard version tag is not pinned

State: open

Class: wrong answer

Cause: Shards

Known issue: If the tag of `shard_version` moves between two shards of one `SortedOutput`, they lose or repeat records without an error.

Found in release 2.0 by the model tester "clients".

## Tests

- `tests/reproductions/clients/bug_615_shard_version_tag_is_not_pinned.py`
