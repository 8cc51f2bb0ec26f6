# Bug 935: compression ends acknowledgement of change

State: fixed

Class: wrong answer

Found by a model tester of the fixes. In release 2.0 that option applies every acknowledged change (bug 501), and the fix misses this case.

## Symptom

Compressing an acknowledged changed file makes it pending again, and a scheduled `--changed-files replace` then applies the rejected content with status 0.

## Cause

`SourceLookup::find_recorded_entries` in `dataset/source_lookup.cc` finds a partition's entry only by its exact URL. The previous source is found apart from `.gz` or `.zst`, so the file is the same one for the correction, and another for the acknowledgement.

## Fix

A verdict and its acknowledgement are found by the URL without `.gz` or `.zst`, and the content.

## Cost

None.

## Tests

- `tests/reproductions/dataset-leads/bug_935_compression_ends_acknowledgement_of_change.py`
