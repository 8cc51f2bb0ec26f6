# Bug 59: the commit's count comes from the maps alone, and late-file warnings can be suppressed

State: partly fixed

Known issue: After a clock step, a merged read can still drop the warning about a late or omitted file, if an earlier job among its outputs named that URL as a file, or excluded an output of the same name. Keep the coordinators' clocks synchronized.

Found by the model reviewer "design" (D6, (b) and (d)) by reading 2b3457f.

## Symptom

1. The seal replaced each file's listed size by what its maps had read. A gap or an overlap of splits would have passed the commit's check. No real trigger is known; a scheduler test with a short map result reproduced it.
2. A merge reported no late file of any earlier output, and no warning, if some sources were unknown. One range file of another output in `--input` reproduced it.
3. A clock step could hide a reader's warning.

## Cause

The first had no independent side. The second returned an empty result where it could not decide. For the third, see [bug 44](bug-044-merged-read-hides-late-file.md), which has its fix and its test.

## Fix

A file gets a digest only if its parts are contiguous and, if it is raw, add up to its listed size. The seal fails with `verification_failed` for a file without one. Only `--expect-records` is an independent count of compressed files.

Beside unknown sources, the origins are listed all the same. Unmatched files give an `input_warning`. They are not put in `late_files`, since sorting them could repeat records.

## Cost

The origins' listing, for a merge with unknown sources too.

## Tests

`InputSealTest.MapThatReadLessThanTheListedSizeFailsTheJob` and `OverlappingPartsWithTheListedTotalFailTheJob` failed without an error before the check in `visit_mapped_files`. `test_late_file_beside_unknown_sources_gives_a_warning` failed on 1.2 without a warning; it also covers a merge with no late file. `tests/known_bugs/test_known_warnings.py` has the open case. Only the submit time orders two unrelated jobs, and an input list has no version of an omitted file to compare instead.
