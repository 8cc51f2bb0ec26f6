# Bug 796: stalled overwrite mixes two versions

State: open

Class: wrong answer

Cause: Overwrites in place

Known issue: An overwrite in place that stalls through both reads, or that a mount hides, gives an output of two mixed versions with status 0.

It is what release 2.0 left of [bug 50](bug-050-mixed-versions.md), as a model tester's review of the journal found.

## Why it stays open

| | History A | History B |
|---|---|---|
| The producer | Overwrites half of the file in place, on another host or before it dies | Publishes a correction of the first half |
| Observable | Those bytes in every read, times that no longer change, no local writer | The same |
| Right result | Refuse | Sort |

Only a writer that is alive on the reader's host can be seen, by a read lease or in `/proc`. Both need the file's owner or a capability, which the packaged services lack, and would refuse complete files that a program merely keeps open (`test_zero_records_of_an_open_complete_file_are_sorted`). Nothing new was built.

## Independent review

It holds once the writer is dead or on another host. A local live writer is decidable, and is left to try: a file that is open for writing and has changed since its sort.
