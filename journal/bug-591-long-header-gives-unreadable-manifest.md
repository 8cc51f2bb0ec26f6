# Bug 591: long header gives unreadable manifest

State: fixed

Class: loss

Found in release 2.0 by the model testers "limits" and "datapath".

## Symptom

A CSV header whose JSON form exceeds 1 MiB gives a successful job with a manifest that no reader accepts, and blocks a dataset in `commit_unknown`.

## Cause

Readers limited a JSON token to 1 MiB, which is the limit of a header before escaping.

## Fix

The readers' limit derives from the header's, with six bytes for each. The manifests that release 2.0 wrote for such headers now open too.

## Cost

A hostile document can take 15 MiB more memory.

## Tests

- `tests/reproductions/limits/bug_591_long_header_gives_unreadable_manifest.py`
- `tests/reproductions/datapath/bug_591_wide_header_publishes_unreadable_manifest.py`
- `test_header_of_the_largest_size_is_readable_although_each_byte_is_escaped` in `tests/integration/test_text_errors.py`
