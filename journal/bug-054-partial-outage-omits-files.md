# Bug 54: `--max-bad-files` omits intact files during a partial outage

State: fixed

Known from journal/storage-errors.md, and reproduced by the model tester "known" (K6), on 2b3457f.

## Symptom

Reads of three of six files on one file system gave `EIO`, as when one server of a striped file system is down. The job published without them.

## Cause

One readable file on the same device counted as proof that the storage was up.

## Fix

An I/O error never makes a file omissible: nothing that a client sees tells a bad sector from a failed server. The job fails, names the files, keeps its work, and advises restoring the storage or `--exclude`. Malformed and forbidden files are omitted as before.

## Cost

A file with a bad sector now needs `--exclude`, so an unattended night fails instead of publishing without it.

## Tests

`test_two_files_with_bad_sectors_are_omitted` demanded the bug's behaviour: its fault is the script's. It is now `test_files_with_io_errors_are_left_out_only_by_exclusion`, with the same fault, and fails on 2b3457f because the job succeeds. The ordinary case is `test_forbidden_files_are_omitted`. `known/partial_outage_omits_intact_files.py` passes.
