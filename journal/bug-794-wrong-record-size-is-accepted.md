# Bug 794: wrong record size is accepted

State: open

Class: wrong answer

Cause: Detection of the record size

Known issue: A wrong `--record-size` is accepted if the true size is a multiple of it, above 1 KiB or a divisor with little structure, or the file is random or tiny, and records are sorted misaligned with status 0.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it. It is what release 2.0 left of [bug 52](bug-052-misaligned-lines-with-nul.md).

## What was tried

Divisors are now found in 85% of generated layouts ([bug 629](bug-629-default-record-size-joins-shorter-records.md)). These pairs have equal bytes:

| Under `--record-size 100`, must be refused | Must be sorted |
|---|---|
| Records of 200 bytes | Header and detail records of 100 bytes that alternate |
| Random records of any size | Random records of 100 bytes |
| Records of 4 or 5 bytes | Records that are arrays of such numbers |
| A few records of another size | A few unlike records of 100 bytes |

Cycles of record types are common, and their refusal was a bug of the first [framing test](framing-test.md). A true size above 1 KiB is not such a pair. Finding it needs up to 16 times the comparisons, 6 ms for each file, and has not been built.

## Independent review

It holds for the four pairs. The true size above 1 KiB is decidable at the stated cost, and is left to try.
