# Bug 793: files that share half are both sorted

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: Two files are both sorted, and their shared records appear twice, if those are at most half of the smaller one and are scattered, a small block, or the start or the end of both.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it. It is what release 2.0 left of [bug 53](bug-053-grown-copies.md).

## Fixed

A shared block is an overlap unless both files start or both end with it. One of 25% is found in 99% of the pairs, and one of 10% in 39%; see [shared-blocks.md](shared-blocks.md).

## What remains

| | History A | History B |
|---|---|---|
| A common start or end | Each depot sends the same reference block | A file is sent again with its first part, and then other records |
| Scattered records | Two depots have scanned the same parcels | Some records of a file are sent again |
| The files | The same bytes | The same bytes |
| Right result | Sort both | Refuse |

A refusal is the safe default, but would stop every job with a reference block or double scans, at any share that the samples show. Smaller blocks have too few samples.

## Independent review

It holds for scattered records and for a common start or end. It does not for a small block, which only the samples miss; the exact count of bug 792 would find that.

## Tests

- `SharedBlockIsAnOverlapUnlessBothFilesStartOrEndWithIt` in `src/provenance/window_samples_test.cc`, and `tests/datasets/test_partial_copies.py`
- The expected failure is in `tests/known_bugs/test_known_overlaps.py`.
