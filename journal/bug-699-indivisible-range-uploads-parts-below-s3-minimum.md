# Bug 699: indivisible range uploads parts below S3 minimum

State: open

Class: broken promise

Cause: Indivisible ranges

Known issue: On small workers, a range that cannot be divided is uploaded in parts below S3's minimum, and the job fails with `EntityTooSmall` after its maps.

Found in release 2.0 by the model tester "specs".

## Tests

- `tests/reproductions/specs/bug_699_indivisible_range_uploads_parts_below_s3_minimum.py`
