# Bug 661: overlapping drains upload no runs

State: open

Class: hang

Cause: Draining workers

Known issue: With `--run-storage`, a drain that starts during another's upload never uploads, and its maps run again once the host is removed.

Found in release 2.0 by the model tester "history".

## Tests

- `tests/reproductions/history/bug_661_overlapping_drains_upload_no_runs.py`
