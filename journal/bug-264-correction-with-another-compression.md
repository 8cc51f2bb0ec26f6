# Bug 264: a correction with another compression suffix is sorted beside the old content

State: fixed

Found by a model tester in the review of [bug 232](bug-232-renamed-and-replaced.md).

## Symptom

The exit status is 0. Unlike in bug 232, the names show the relation, and the repair of an omitted file already uses it.

## Cause

`find_url_records` in `src/dataset/known_files.cc` finds a previous row only under the exact URL. `get_final_name` in `src/sync/pending_update.cc` removes the suffix, but only for pending files.

## Proposed fix

Give a new URL the alias row of an unlisted file with its final name, as `find_relocated_files` does for a moved one. Other content is then pending as `changed`, or a correction.

## Fix

A file with the name of an absent one, apart from `.gz` or `.zst`, takes over its history. While both exist, other content is pending. See [moved inputs](moved-inputs.md), which replaced the proposal.

## Tests

In `tests/datasets/test_dataset_moved_input.py`: `test_correction_may_change_the_compression_and_be_reverted`.
