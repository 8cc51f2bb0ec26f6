# Bug 711: more scratch fails a text sort

State: open

Class: broken promise

Cause: Scratch capacity

Known issue: A sort of short text records that succeeds with scratch of 1.9 times its input fails with 2.1 times, since run compression is then off.

Found in release 2.0 by the model tester "datapath".

## Tests

- `tests/reproductions/datapath/bug_711_more_scratch_fails_a_text_sort.py`
