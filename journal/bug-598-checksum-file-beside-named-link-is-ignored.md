# Bug 598: checksum file beside named link is ignored

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "input".

## Symptom

With `--input delivery/b.dat`, a symbolic link, `delivery/SHA256SUMS` was not applied, and a cut file was sorted with status 0.

## Cause

The client replaces a link by its target, and the coordinator searched only beside that.

## Fix

The request names the links that the client has resolved (`link_urls`). The search covers their directories too, and an entry whose path leads through such a link counts for its target.

Rejected: leaving the link unresolved if a checksum file is beside it. The identity of a job would then change when a checksum file arrives, and the one beside the target would be lost.

## Cost

One request field, which is no part of a job's identity. One `lstat` in the client for each input path with a link.

## Tests

The script, and `test_checksum_file_applies_through_a_named_link` in `tests/integration/test_input_checksums.py`.
