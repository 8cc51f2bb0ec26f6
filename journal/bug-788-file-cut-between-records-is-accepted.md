# Bug 788: file cut between records is accepted

State: open

Class: wrong answer

Cause: Truncated files

Known issue: A file that is cut between two records is sorted as complete unless there is a checksum file or `--expect-records`.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it.

## Why it stays open

| | History A | History B |
|---|---|---|
| The producer | Writes 1,000 records under the final name, and dies after 500 | Writes 500 records, and ends |
| Observable | Those bytes, a size of 50,000, times that no longer change, no writer | The same |
| Right result | Refuse | Sort |

Considered: refusing a size that is a multiple of 4 KiB, as buffered writers leave. It misses writers of whole records, and refuses every batch of 1,024 records of 100 bytes. Comparing with the neighbours' sizes refuses each small depot. Making `--require-checksums` the default refuses nearly all present input. This round only widened the evidence that is used: checksum files above the input, beside links, and Hadoop's.

## Independent review

It holds: the bytes and all metadata are equal, and no default can be right for both. No fix is left to try.
