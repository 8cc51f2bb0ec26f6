# Bug 954: repaired first file stays omitted

State: fixed

Class: broken promise

Found by a model tester of the fixes. Release 2.0 refuses the repeated command with status 2, so the differing output (J7) is a regression of the fix of bug 660. It needs `--max-bad-files`, and readers get a warning.

## Symptom

If an interrupted CSV job has written ranges and its omitted first file is repaired with other
columns than the rest, the repeated command publishes without that file and lists it with its old
defect; a new job would take its columns.

## Cause

`resolve_text_format` (`src/input/text_inspection.cc`) falls back to the format of the job's pinned files, as for a late file, although the first file is no late one. The listing then makes the repaired file a bad file, so `find_retried_urls` (`src/scheduler/jobs/job_admission.cc`) does not retry it, and the job keeps its old entry in `omitted_files`.

## Fix

The files that the job has omitted count with its pinned ones when the format is inferred again.

## Cost

None.

## Tests

- `tests/reproductions/regressions/bug_954_repaired_first_file_stays_omitted.py`
