# Bug 792: small original inside large file is sorted twice

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: A small original that is corrected or reordered inside a much larger file, or one of under 16 records in a grown copy, is sorted twice with status 0.

It is what release 2.0 left of [bug 53](bug-053-grown-copies.md), as a model tester's review of the journal found.

## Fixed

Eight sketch entries suffice instead of 16 if none is absent, which halves the smallest original; see [shared-blocks.md](shared-blocks.md).

## What remains

A digest of k samples cannot tell two large files apart that differ only in m records, of which it has sampled none. One has the later original, and the other does not. The large file may be archived by then, so finding every original of 16 records takes a sample for every 16 records: 100 GB for a night of 40 TB. Within one job, the reducers could count exactly, but only after the seal and with a source column. That was not built.

## Independent review

It holds for digests, but a dataset also has the sorted records. Left to try: look up a few records of a small new file in the outputs by their key, which needs no stored sample. That covers an original that arrives after the large file, and the other order needs the count in the reducers.

## Tests

The expected failure is in `tests/known_bugs/test_known_overlaps.py`.
