# Bug 614: shards of plain URL mix two outputs

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads". It is what release 2.0 left of [bug 143](bug-143-shards-of-resorted-night.md).

## Symptom

Shards of a standalone output's plain URL mix two outputs if it is sorted again between them, and lose or repeat records with status 0.

## Cause

`--shard` accepted a plain URL, whose output no later shard can compare with that of an earlier one.

## Fix

With more than one shard, it refuses every URL that is neither pinned nor under `--as-of`, in Python too. That replaces the rule for globs.

## Cost

Scripts that shard a plain URL need one `--list-outputs` first.

## Tests

- `tests/reproductions/dataset-leads/bug_614_shards_of_plain_url_mix_two_outputs.py`
- `test_shard_of_pinned_url_fails_once_the_night_is_sorted_again` in `tests/integration/test_read_shards.py`
