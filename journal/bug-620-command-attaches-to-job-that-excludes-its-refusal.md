# Bug 620: command attaches to job that excludes its refusal

State: open

Class: wrong answer

Cause: Repeated and continued jobs

Known issue: A command attaches to a job whose `--exclude` hides a broken link or a checksum file that the command would refuse, and succeeds without that depot or with a cut file.

Found in release 2.0 by the model tester "input".

## Tests

- `tests/reproductions/input/bug_620_command_attaches_to_job_that_excludes_its_refusal.py`
