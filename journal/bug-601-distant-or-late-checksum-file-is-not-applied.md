# Bug 601: distant or late checksum file is not applied

State: open

Class: wrong answer

Cause: Search for checksum files

Known issue: A checksum file is not applied if it arrives after the last map or before the repeat of a finished job, or if it is above the input and has an unrelated name, another host's absolute paths or a directory that cannot be listed.

It is what release 2.0 left of [bug 350](bug-350-checksum-file-beside-a-glob.md), as a model tester's review of the journal found.

## What is fixed

The search now covers every directory above the input, and above the links that lead to it. Such a directory may hold the checksum files of years of other deliveries, or of other users, so only three kinds of name count there: those of a whole directory (`SHA256SUMS`), of the directory itself, and of the entry that leads to the input. Their paths must lead to the input exactly, and a file that lists no input may be invalid.

On S3 that costs one request for each such directory in each listing, or eight if it has over 1,000 names. The tests are `test_checksum_file_above_the_input_is_applied` and the two after it in `tests/integration/test_input_checksums.py`.

## What remains

- A job that has ended cannot apply a later file. `--require-checksums` makes it wait for one.
- A repeated command could. It would have to hash, on the workers, each file that a new checksum file lists. That was not built, for lack of time; `verify --input` and a dataset's sync do it.
- Above the input, a denied listing counts as no checksum file. A policy that is limited to the input's prefix is the documented one, so refusing it would refuse most S3 users.
