# Bug 613: shard version depends on partition selection

State: open

Class: wrong answer

Cause: Shards

Known issue: With one tagged `--shard-version`, `--partition` or `--from` still moves the bounds, so most keys change their shard with status 0.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_613_shard_version_depends_on_partition_selection.py`
