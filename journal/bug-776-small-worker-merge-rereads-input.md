# Bug 776: small worker merge rereads input

State: fixed

Class: broken promise

Found in release 2.0 by the model tester "regressions".

## Symptom

A merge to S3 on workers of 16 MiB downloaded its input 14 to 20 times.

## Cause

The upload limit of such a worker forces ranges below 1 MB. Each read whole blocks of 256 KiB for slices of 20 KB, and the choice of external runs ignored that.

## Fix

If the upload limit forces the range size, the plan keeps one external run for each 512 KiB of a range, and maps the others. The script's merge downloads 2.1 times its input.

## Cost

Such a merge needs scratch, as in 1.3. A compaction of fixed-width records cannot be mapped, so it still reads whole blocks.

## Tests

- `tests/reproductions/regressions/bug_776_small_worker_merge_rereads_input.py`
