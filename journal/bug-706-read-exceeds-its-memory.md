# Bug 706: read exceeds its memory

State: open

Class: broken promise

Cause: Memory bounds

Known issue: `read --memory` does not count manifests, large text records, a key list (6.3 GiB for 252 MB) or the columns of `--format jsonl` (2.1 GiB for 1,024).

Found in release 2.0 by the model tester "limits". It is what release 2.0 left of [bug 80](bug-080-unbounded-exit-threads-and-read.md).
