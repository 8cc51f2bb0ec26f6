# Bug 85: on S3, a damaged preceding night prevents tonight's job

State: fixed

Found by a model's design review (D3), on 2b3457f.

## Symptom

With one range of yesterday's output missing on S3, tonight's command exited before it submitted its job.

## Cause

The script recognized a damaged output by `/part-N.dat` in the error's text. Ranges on S3 have other names.

## Fix

It uses the error's code, `data_loss`. Tonight's job runs, and the command then reports the damage with exit status 1. On POSIX it had exited 0, which hid the damage.

## Cost

None.

## Tests

`test_damaged_output_of_the_previous_night_does_not_prevent_the_job` in `tests/integration/test_nightly_late_files.py` now runs on both stores, and expects status 1. Before the fix, S3 had no second output, and POSIX gave status 0. The original script passes.
