# Bug 571: grown and corrected copy is sorted again

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: A copy that has grown tenfold and is 25% corrected is sorted again in 3% of cases. So is a corrected one in the middle of a file that is 30 to 100 times as large, in 5 to 45%. So is one that is 25% corrected, also at both ends, and over 31 partitions away, in 5% by calculation.

It is what release 2.0 left of [bug 53](bug-053-grown-copies.md), as a model tester's review of the journal found.

## Fixed

Two shared segments in each of a file's last two doublings show a copy, which raises the tenfold case from 80 to 97%. In the middle of a large file, an original that fills 8 of its windows is found in 95% instead of 68%; see [shared-blocks.md](shared-blocks.md). Files that draw from 0.3 values for each record are now refused in 0.055% of the pairs.

## What remains

A sample survives only if its records were not corrected, and the number of samples is that of the stored digest. A distant source has [only four](bug-961-distant-copy-with-other-ends-is-sorted-twice.md); no test shows that case.

## Tests

- `test_corrected_copies_in_tenfold_files_are_pending` in `tests/datasets/test_partial_copies.py`
- The expected failure is in `tests/known_bugs/test_known_overlaps.py`.
