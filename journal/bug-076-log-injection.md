# Bug 76: file names reach the logs unescaped

State: open

Known issue: A file name with control characters can put escape sequences and forged lines into the logs, and a forged line into an alert of the status page. Read logs through `cat -v`, and confirm a result with `rangesort status`.

Found by the model testers "storage" (find 13) and "status" (find 7), on 2b3457f.

## Symptom

The name of a truncated file wrote ESC and a false `job_succeeded` line to the logs of the coordinator and the worker.

## Cause

`write_log_line` (`src/base/logging.cc`) writes its text unchanged. The page shows a name's line feed as a new line.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_processes.py`: `test_file_name_cannot_forge_a_log_line`. It does not cover the page.
