# Bug 3: an empty or failed night does not check the preceding nights

State: fixed

Found by the model tester "operator" (find 5), on 2b3457f.

## Symptom

After a weekend without files, Thursday's late file had left the window unsorted.

## Cause

The script exited at the first nonzero status of tonight's job.

## Fix

Each problem is recorded, the other nights are checked, and the command returns the worst status: 1, then 2, then 4.

Two cases still end it at once. After an unknown outcome, or a refusal while tonight's output has an unfinished job, a job may be running, whose output a further job could not exclude. And if tonight's output is another job's, the command's input or key is probably wrong, and must not add late outputs to other nights.

The model tester "nights" found that a command that was refused for a wrong `--header-bytes` then published another night's late file with that header. The fix of bug 128 closed that.

## Cost

A failed command lists the other nights' input, as a successful one does.

## Tests

In `tests/integration/test_nightly_window.py`: `test_night_without_success_sorts_the_late_files_of_other_nights`, for an empty, a refused and a failed night. Before the fix, the outputs lacked the late file. The original script passes. `test_refused_header_does_not_reach_the_late_files_of_another_night` in `test_nightly_options.py` covers the regression.
