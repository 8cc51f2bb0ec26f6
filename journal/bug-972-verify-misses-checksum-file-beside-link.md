# Bug 972: verify misses checksum file beside link

State: fixed

Class: wrong answer

Found by a developer who read the code of related fixes.

## Symptom

`verify --input LINK` passes although a checksum file beside the link has another hash.

## Cause

Its listing had the targets of the links, but no `link_urls`.

## Fix

`verify` passes them, as a job does.

## Cost

None.

## Tests

`test_verify_applies_a_later_checksum_file_beside_a_link` in `tests/integration/test_input_checksums.py`.
