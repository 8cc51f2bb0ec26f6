# Bug 502: rebuild accepts refused change

State: open

Class: loss

Cause: Acknowledgements and pending files

Known issue: Rebuilding a night whose file was truncated or overwritten applies that refused change without `--changed-files replace`, and its records leave with status 0.

Found in release 2.0 by the model testers "datasets" and "operator".

## Tests

- `tests/reproductions/datasets/bug_502_rebuild_accepts_refused_change.py`
