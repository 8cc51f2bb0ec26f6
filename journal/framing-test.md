# One framing test for binary records

## Problem

Release 1.3 had three rules for files that are not plain text, all about line feeds ([bug 52](bug-052-misaligned-lines-with-nul.md)). A wrong `--record-size` or a length prefix on binary records passed whenever the file size allowed it.

## Options

The match rate M(d) is the fraction of bytes that equal the byte d later.

- **A**, the first proposal: refuse if M at some distance exceeds the base rate by twice as much as M at any multiple of the record size.
- **B**: compare the highest *peak* of M with the match rate within the records' columns. Only distances above the record size count.
- **C**, chosen: B, and also refuse if the columns match better when they start after each line feed.

Each input is at most 64 KiB. Wrong sizes are those of R-1, R+1, R+4, 1.25 R, 1.5 R, 64, 100 and 128 that are no divisor or multiple of the true size R.

| Valid input, refused | Files | A | B | C |
|---|---|---|---|---|
| All 22 distributions of `generate`: 3 seeds, 2 to 64 KB, also sorted | 462 | 0 | 0 | 0 |
| Layouts of the tests | 89 | 0 | 0 | 0 |
| Tables of ELF files in `/usr/bin` and `/usr/lib`, at their entry size | 464 | 0 | 0 | 0 |
| Random, constant, zeros and then random, counters; 14 sizes from 1 to 4,096 | 1,050 | 0 | 0 | 0 |
| Records with a cyclic field | 20 | 0 | not run | 0 |
| 2 to 300 distinct random records | 1,680 | 4 | 6 | 6 |
| Records that are one value of 1 to 10 bytes, repeated | 1,680 | 745 | 149 | 149 |
| Sorted: random, few, repeated values, and the tests' records | 1,970 | 386 | 282 | 282 |

All 282 are records of one repeated value. The 6 are cycles of 300 records of 2 to 4 bytes.

| Wrong framing, found | Files | A | B | C |
|---|---|---|---|---|
| `generate` | 906 | 576 | 794 | 794 |
| Layouts of the tests | 621 | 337 | 575 | 575 |
| ELF tables | 3,424 | 0 | 3,234 | 3,237 |
| CRLF, length prefixes and irregular lines | 13 | 4 | 9 | 13 |

C names the true size in 4,590 of those 4,606 finds. Of its 112 misses in `generate`, 108 are random bytes or records of 4 KiB. It refuses 128 of 151 arbitrary parts of programs as records of 100 bytes. A file takes about 0.4 ms.

## Wrong guesses

- A looked sufficient, but the multiples of a wrong size soon include one of the true size, and padding matches best at distance 1.
- 12 standard deviations and a ratio of 2.5, instead of 8 and 2, lost 9% of the finds, and still refused 344 of the 437 valid files.
- The first form of C refused 905 valid files. Runs of line feeds counted as lines, and repeated records repeated their lines. It now takes distinct lines of 16 bytes or more.
- The rule for NUL-padded lines of one size could not go. It makes each later record a checked line, and finds lines of twice the record size. A test of the start does neither, so those files would have been sorted wrongly again.

The false refusals stay, since their error names the override. Accepting every file with a sharp peak at its record size would remove the sorted ones, but by calculation it would pass lines of which 30% end with CRLF.

## Independent review

A model that did not write the test doubted that records of one repeated value occur, and tried 21 layouts that resemble real files. Four were refused. Three have a payload that shifts from record to record, such as a sliding window; their bytes do repeat at the named distance, so they stay refused. The fourth was a cycle of header and detail records, which is common. Its peak is at a multiple of the record size, but the slope beside that peak counted. A distance now counts only if it matches better than the nearest multiple.

| Generated layouts | Files | Refused before | Refused now |
|---|---|---|---|
| Valid: a cycle of record types | 300 | 40 | 1 |
| Valid: one type, types at random, and ELF tables | 1,132 | 1 | 1 |
| Wrong size: a cycle | 2,062 | 1,958 | 1,924 |
| Wrong size: the others | 8,115 | 7,820 | 7,820 |

In all 34 lost finds, the cycle is a multiple of the wrong size, which the test could never reliably see. Requiring the period to divide the file's size was rejected, since a header or a cut would then hide a wrong size.

## Exact rules of the test

As of release 2.0; from `docs/input.md`.

A file is *lines* if its first 64 KiB are one of these. Each of its records must then be one line.

- Text with a line end. Text has no control characters but TAB, LF, FF and CR, apart from one in 16 KiB and final padding.
- Text with NUL bytes, in at least eight lines of which nearly all have one size. A line feed beside a NUL byte, or at a constant offset inside the records, may be an integer field, and is no line end unless each record consists of several such lines.

The start of any other file, if it has 16 records and 1 KiB, is compared with itself. The file is bad if its bytes match far better at another distance, or from the start of each line, than in the columns of its records. That finds most wrong record sizes, length prefixes and line ends, and the error names the distance. It cannot see a size above 1 KiB, a divisor or a multiple of `--record-size`, or anything in random bytes.
