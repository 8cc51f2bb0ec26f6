# Bug 354: a worker that reconnects after mapping many files exceeds its memory

State: fixed

## Symptom

Peak RSS of a worker of 32 MiB, whose limit is 64 MiB. It prepares files of 300 records, and the coordinator then restarts. Single runs:

| Files | Before the restart | After it | After it, with the fix |
|---|---|---|---|
| 30,000 | 38 MiB | 82 MiB | 39 MiB, unchanged |
| 250,000 | 39 MiB | 452 MiB | 41 MiB, unchanged |

Release 1.3 reached 174 MiB with 250,000 files. Digests have grown since.

## Cause

The last run of a split holds its result, with a digest of each file. The inventory held all results three times: as read, parsed, and serialized.

## Fix

The worker reads one run at a time. Its inventory has the names and sizes of all runs, but only 512 KiB of results, and names the runs with the others. The coordinator asks for those of splits that it has not logged, a page at a time, and waits as for an inventory. Usually it lacks none.

Sending all pages unasked was rejected. It needs flow control in the outbox, and the job would wait for 140 MB that the coordinator discards.

## Tests

`test_memory_limit_holds_when_the_holder_of_many_files_reconnects` is the first row. `test_results_beyond_one_message_are_adopted_after_a_takeover` loses 2 MB of results with the coordinator, and repeats no map.
