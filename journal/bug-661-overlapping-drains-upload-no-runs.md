# Bug 661: overlapping drains upload no runs

State: fixed

Class: hang

Found in release 2.0 by the model tester "history".

## Symptom

With `--run-storage`, a drain that started during another's upload uploaded nothing. The worker stayed `draining`, or its maps ran again.

## Cause

A relocation requested uploads once, from the workers that were draining then. A failed relocation was repeated only if a worker could recompute the runs.

## Fix

`RunRelocation::request_uploads` asks each draining holder once per session, whenever its drain starts. With run storage, a failed relocation is repeated after 5 minutes without another worker.

## Cost

None.

## Tests

- `tests/reproductions/history/bug_661_overlapping_drains_upload_no_runs.py`
