# Bug 855: small worker compaction rereads input

State: open

Class: broken promise

Cause: Export and compaction

Known issue: A compaction of fixed-width records on S3, on workers of 16 MiB, downloads its input several times: 7 times for 7 outputs.

It is the remainder of [bug 776](bug-776-small-worker-merge-rereads-input.md), as a model reviewer found.

## Symptom

The compaction of seven outputs of 1.9 MB downloads 7.1 times their size, against 2.0 times on a worker of 256 MiB.

## Why it is open

The upload limit forces ranges below 1 MB, and each reads whole blocks of every output. Other merges map some outputs instead, but such a compaction cannot be mapped. No fix was attempted.

## Tests

The expected failure is `tests/reproductions/scale/bug_855_small_worker_compaction_rereads_input.py`.
