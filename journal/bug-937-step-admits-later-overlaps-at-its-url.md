# Bug 937: step admits later overlaps at its url

State: fixed

Class: wrong answer

Found by a model tester of the fixes. Release 2.0 records the pattern too, but needs none for a correction.

## Symptom

After the printed step that corrects a resent file, no later content at that URL is checked for overlaps, so `--changed-files replace` adds another file's records twice with status 0.

## Cause

The step has `--allow-overlap URL`, which `merge_requests` in `sync/partition_request.cc` records for the partition. `look_up_sources` in `dataset/source_lookup.cc` then sets `allows_overlap` for any content at that URL. Only `make_recorded_target` drops such a pattern, so a printed step finds the overlap and the scheduled command does not.

## Fix

Once a partition has an output, `make_listing_request` drops each recorded pattern that is one absolute URL, unless the command has it too. Neither the plan nor the job's claim sees it. Relative patterns and wildcards describe a kind of file, and still hold.

## Cost

A correction of an admitted file that still overlaps another needs the step again.

## Tests

- `tests/reproductions/dataset-leads/bug_937_step_admits_later_overlaps_at_its_url.py`
- `test_admission_does_not_cover_later_content_at_its_url` in `tests/datasets/test_dataset_verdicts.py`
