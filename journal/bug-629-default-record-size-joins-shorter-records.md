# Bug 629: default record size joins shorter records

State: fixed

Class: wrong answer

It is what release 2.0 left of [bug 52](bug-052-misaligned-lines-with-nul.md), as a model tester's review of the journal found.

## Symptom

Records of 50 bytes were sorted in pairs under the default `--record-size 100`, with status 0.

## Cause

The framing test compared only distances that are no divisor of the record size.

## Fix

It now also cuts the records into equal parts. The file is bad if the smallest parts that have one layout, column by column, are at least 10 bytes long, and all smaller ones clearly differ. Arrays of numbers and random bytes are alike at a smaller size, and records that repeat one value are exempt.

| Input, at most 64 KiB each | Files | Refused before | Refused now |
|---|---|---|---|
| Valid: generated layouts of 11 field types, 18 sizes | 10,800 | 0 | 0 |
| Valid: the same, sorted | 2,700 | 0 | 1 |
| Valid: arrays of numbers | 600 | 2 | 1 |
| Valid: random bytes | 5,400 | 0 | 0 |
| Valid: tables of ELF files in `/usr` | 4,372 | 0 | 0 |
| Valid: all distributions of `generate`, also sorted | 1,232 | 0 | 0 |
| Wrong: generated layouts of 10 to 100 bytes, under 2 to 10 times their size | 2,400 | 0 | 2,042 |

The misses belong to [bug 794](bug-794-wrong-record-size-is-accepted.md). Dropping the default of 100 was rejected: it breaks every command that relies on it, and leaves a wrong explicit size.

## Cost

Records that are nothing but an array of structures of 10 bytes or more need `--record-terminator none`. A few columns of the first 16 KiB are compared once more.

## Tests

The script, and `NamesADivisorWhoseRecordsHaveOneLayout` and `AcceptsRecordsWhosePartsAreOnlySimilar` in `src/input/other_framing_test.cc`.
