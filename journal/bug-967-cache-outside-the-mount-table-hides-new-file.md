# Bug 967: cache outside the mount table hides new file

State: open

Class: wrong answer

Cause: Files that a listing omits

Known issue: A listing cache that the mount table does not show, as on another host or covered by an overlay, can hide a new file, which is then left out with status 0.

A model reviewer listed it as the remainder of [bug 632](bug-632-listing-cache-hides-new-file.md). No fix was attempted.

## What is left to try

The replies equal those of a directory without the file, until the cache expires. A checksum file or `--expect-records` shows it, and a dataset's next sync sorts it.

## Tests

- `test_listing_cache_of_a_file_server_hides_no_file` in `tests/known_bugs/test_known_silent_omissions.py`
