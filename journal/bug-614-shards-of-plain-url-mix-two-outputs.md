# Bug 614: shards of plain URL mix two outputs

State: open

Class: wrong answer

Cause: Shards

Known issue: Shards of a standalone output's plain URL mix two outputs if it is sorted again between them, and lose or repeat records with status 0.

Found in release 2.0 by the model tester "dataset-leads". It is what release 2.0 left of [bug 143](bug-143-shards-of-resorted-night.md).

## Tests

- `tests/reproductions/dataset-leads/bug_614_shards_of_plain_url_mix_two_outputs.py`
