# Bug 501: acknowledged change is applied by later correction

State: open

Class: loss

Cause: Acknowledgements and pending files

Known issue: After a bad overwrite of a sorted file was acknowledged, `--changed-files replace` for another night's correction applies it too, and the good records leave with status 0.

Found in release 2.0 by the model tester "user".

## Tests

- `tests/reproductions/user/bug_501_acknowledged_change_is_applied_by_later_correction.py`
