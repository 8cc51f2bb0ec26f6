# Bug 182: after a state restore, a night that is sorted again keeps its job id

State: open

Known issue: If the state is restored from a backup in which a night's job is unfinished, and that night's output is deleted before its command is repeated, the new output has the old job id. Pinned URLs then read it without an error, so shards can mix both outputs. After a restore, repeat each night's command before deleting its output.

Found by the model tester "core2" (find 9).

## Symptom

The backup had the night as `prepared`. The night was published, the backup restored, and the output deleted and sorted again. Shards 0/2 and 1/2 of one pinned URL both exited 0, with 3,850 records, where the outputs had 4,000 and 3,700. By reading, the pins of `--exclude-sorted` miss the replacement too.

## Cause

A pin is only the job id. A continued job keeps its id, and after the deletion neither the restored log nor the storage shows that it has published.

## Fix

None was attempted. A pin would have to include the manifest's checksum, which changes the URL format in every reader. A new id for each continued job would break `wait` and the staging directory.

## Cost

None.

## Tests

`tests/known_bugs/test_known_reused_job_id.py` is the expected failure.
