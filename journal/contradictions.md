# Contradictions in the manual of 1.2

A model that listed the promises of release 1.2 found 16 pairs of statements that could not both hold. Each is resolved by a fix, or by stating the limit beside the promise.

| | Promise | Contradicted by | Resolution |
|---|---|---|---|
| 1 | Nothing is overwritten | A delayed PUT on MinIO without quorum | [Bug 57](bug-057-store-ignores-condition.md), a known issue. The changelog of 1.1 names the exception. |
| 2 | Truncated files are refused | Streams cut between members, raw files cut between records | [Bug 58](bug-058-missing-trailing-frames.md), a known issue. The README states the case of raw files, which have no end marker. |
| 3 | Exactly the input records | Excluded, late and concurrently written files | The guarantees define the input, and link the known issues. |
| 4 | The manifest names late files | Files that arrive after the commit | Readers now warn of late outputs. The README and the docstring state the rest. |
| 5 | Crashes only delay a job | A lasting shortage of memory or scratch | The guarantees state that condition. |
| 6 | A blocked job continues | Its timeouts | The runbook states both, and that the command continues the job. |
| 7 | A missing state file stops the coordinator | An empty state directory | An absent mount and vanished files are now awaited. Only a start without any file begins an empty log. |
| 8 | The nightly window skips equal files | A depot's constant report is "meant" | The window's rule holds. The merge's advice now says so. |
| 9 | A repair keeps all unchanged work | Small neighbours, and the retention period | The README links the rule, and states the period. |
| 10 | A continued job equals a new one | New files are late once it writes ranges | It equals a new job on the files that it sorts. |
| 11 | A version has no inode number | The input list and repeated commands use it | The manual states both uses in one place. |
| 12 | Every block is checked; a repeated file is refused | Outputs of 1.0; partly equal files | Both limits follow their sentences. |
| 13 | Denied access fails the job | One worker's errors move its tasks | The first applies if all workers get the error. |
| 14 | A downgrade needs an empty state | The changelog advises a copy | The procedure allows both. |
| 15 | CIFS works | CIFS is not tested | The changelog names only FUSE. |
| 16 | No bar exceeds 1.1 times the mean | Fewer than 10,000 records per range | The condition is repeated there. |
