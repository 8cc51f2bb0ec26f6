# Bug 777: merge reads serially

State: open

Class: broken promise

Cause: Reads of a merge

Known issue: The reducers of a merge read serially without prefetching, so they wait 91% of their time at 200 ms for each request.

Found in release 2.0 by the model tester "scale".

## Tests

- `tests/reproductions/scale/bug_777_merge_reads_serially.py`
