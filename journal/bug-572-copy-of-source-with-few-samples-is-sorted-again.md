# Bug 572: copy of source with few samples is sorted again

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: A reordered or embedded copy is sorted again if its source has samples only of its ends, as those of 1.1 to 1.3 and of outputs with over 300,000 sources do.

It is what release 2.0 left of [bug 53](bug-053-grown-copies.md), as a model tester's review of the journal found.

## What was considered

Such a digest has the hashes of 16 first records, one checksum of the last 16, and a few after filler. None of these is in the digest of a reordered or embedded copy, except by chance. No option was built:

- Looking for those 16 hashes in the new file's sketch. By calculation, two are there in 75% of the jobs of 10,000 records, in 3% of those of a million, and in none of a night's size. It would pass the test, and help no user.
- Letting the maps compare each record with those hashes. A night's 31 neighbours of 50,000 files have 25 million, for each worker, and they are the records that headers consist of.
- Reading the sources of 1.2 and 1.3 at the adoption, as for 1.1. That reads all input again, and misses the archived files.

In a dataset, the risk ends once the adopted nights are over 31 partitions away.

## Tests

The expected failure is in `tests/known_bugs/test_known_overlaps.py`.
