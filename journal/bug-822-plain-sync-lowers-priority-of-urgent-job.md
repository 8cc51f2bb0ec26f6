# Bug 822: plain sync lowers priority of urgent job

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "core".

## Symptom

A sync without `--priority` that attaches to an urgent job lowers its priority to 0.

## Cause

A command that attached gave the job its own priority, even the default.

## Fix

It can only raise the priority, and says so otherwise. Ignoring only 0 would have left the same fault in exports, whose default is -1.

## Cost

A running job can no longer be given a lower priority; the other job can be given a higher one.

## Tests

- `tests/reproductions/history/bug_822_plain_sync_lowers_priority_of_urgent_job.py`
- `test_attached_command_only_raises_the_priority` in `tests/faults/test_continued_jobs.py`
