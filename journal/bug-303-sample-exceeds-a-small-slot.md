# Bug 303: a sample of zstd input aborts a small worker

State: fixed

Found by a model tester. It was in no release.

## Symptom

`dataset sync --compression zstd` of a `.zst` file aborted each worker of 16 MiB that took the sample task.

## Cause

The sample took the first 2 MiB of the task's memory for records. The source column and the encoder leave less than that.

## Fix

It takes at most the memory that the task has. The test is in `test_dataset_sync.py`.
