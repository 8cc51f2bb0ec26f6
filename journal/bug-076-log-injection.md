# Bug 76: file names reach the logs unescaped

State: fixed

Found by the model testers "storage" (find 13) and "status" (find 7), on 2b3457f.

## Symptom

The name of a truncated file wrote ESC and a false `job_succeeded` line to the logs of the coordinator and the worker.

## Cause

`write_log_line` (`src/base/logging.cc`) writes its text unchanged. The page shows a name's line feed as a new line.

## Fix

`write_log_line` escapes each line with the function that the clients already used. The page does the same in `convertToNode`, through which all text enters it; only an alert's own line breaks bypass it.

The model tester "operator3" (find 13, on 6491d93) found raw file names in the Python reader's warnings. `OutputWarning` now escapes them as the program does. `test_file_name_forges_no_line_in_a_warning` failed before.

## Cost

One pass over each log line.

## Tests

`test_file_name_cannot_forge_a_log_line` in `test_local_users.py` and `test_line_feed_in_a_file_name_starts_no_line_in_an_alert` in `test_status_page.py`, which runs in Chromium, fail on 2b3457f. The original script passes.
