# Bug 960: grown CSV copy with other quoting is sorted twice

State: fixed

Class: wrong answer

A model reviewer listed it as the remainder of [bug 569](bug-569-csv-with-other-quoting-is-sorted-twice.md). [Bug 883](bug-883-source-of-release-2-0-lacks-unquoted-samples.md) has the sources that release 2.0 stored.

## Symptom

A CSV copy with other quoting is sorted again with status 0 if it has also grown or changed, as after a correction in a spreadsheet.

## Cause

Only the checksum of the whole file ignored quotes. Every sample hashed the records with them.

## Fix

A digest of CSV or TSV with a quote character has a second sketch, of 64 records without their quotes. The overlap rule compares those by the thresholds of the base sketch, and the index of candidates has their entries. Like that sketch, it needs over 16 records, and sizes within a factor of about four.

Hashing all samples without quotes would cover more, but no stored source with quotes would then match its own grown copy. The first and last records alone would miss a copy that was sorted or changed at both ends.

## Cost

The optional member `unquoted_sketch`: 256 bytes for each file or split with quotes. A map compares one more hash for each record. False refusals: none in the unit test's files that share a tenth or nothing.

## Tests

- `test_grown_copy_with_other_quoting_is_not_sorted` in `tests/known_bugs/test_known_repeated_deliveries.py`
- `FindsChangedCopyWithOtherQuoting` and `UnquotedSketchIsIndependentOfQuotesAndParts` in `src/provenance/overlap_test.cc`
