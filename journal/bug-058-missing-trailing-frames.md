# Bug 58: a compressed file that lacks whole trailing members or frames is accepted

State: continued

What release 2.0 left of it is [bug 790](bug-790-stream-cut-between-frames-is-accepted.md).

Known from the journal (K5), and reproduced by a model on 2b3457f.

## Symptom

A gzip or zstd file that was cut between two members gave exit status 0 without the later records. So did a `pzstd` file that was cut after the header of a frame, and a changed byte in a zstd frame without a checksum.

## Cause

Each member or frame is a complete stream, and neither format counts them.

## Fix

`pzstd` announces each frame in a skippable one. A file that starts with such a header and ends with one is now truncated, like a `bgzip` file without its last member.

The rest has no fix in a reader. The file that lacks its last member equals, byte for byte, the complete file of the first part, which must be sorted. The corrupt frame equals the intact frame of other records. A seekable file that is cut between frames has lost its table, the only sign of that format. Refusing every frame without a checksum was rejected, since the zstd libraries write none by default.

## Cost

None.

## Tests

`test_pzstd_file_that_ends_after_a_header_is_truncated` got exit status 0 on 1.2; `test_other_file_may_end_with_a_skippable_frame` is the ordinary case. The expected failures in `tests/known_bugs/test_known_undetectable_input.py` assert both equalities.

## What closed it

A file that lacks its last member equals the complete file of the others, and a corrupt frame without a checksum equals an intact frame of other records. No default separates them. Refusing files of several members misses one that is cut after its first. Refusing frames without a checksum would treat them more strictly than raw files, which have none either. The manual requires a checksum file. `tests/integration/test_input_requirements.py` has both cases. Checksums in a seek table, which 1.3 ignored, are now verified.

## Independent review

By a model that did not write the above. It looked for a count or a final marker in gzip and zstd; only `bgzip`, `pzstd` and seek tables have one, and those are checked. The declaration had gaps, now closed: a checksum file that was hidden, empty, partly invalid, or named `sha256sums.txt` beside a glob let a cut file pass ([checksum files](checksum-files.md#independent-review)). Verdict: the requirement stands.
