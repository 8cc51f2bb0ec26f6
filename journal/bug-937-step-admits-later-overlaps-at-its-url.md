# Bug 937: step admits later overlaps at its url

State: open

Class: wrong answer

Cause: Pending files

Known issue: After the printed step that corrects a resent file, no later content at that URL is checked for overlaps, so `--changed-files replace` can add another file's records twice with status 0.

Found by a model tester of the fixes. Release 2.0 records the pattern too, but needs none for a correction.

## Cause

The step has `--allow-overlap URL`, which `merge_requests` in `sync/partition_request.cc` records for the partition. `look_up_sources` in `dataset/source_lookup.cc` then sets `allows_overlap` for any content at that URL. Only `make_recorded_target` drops such a pattern, so a printed step finds the overlap and the scheduled command does not.

## Tests

- `tests/reproductions/dataset-leads/bug_937_step_admits_later_overlaps_at_its_url.py`
