# Bug 823: cancelled sync leaves its input to the next

State: open

Class: wrong answer

Cause: Recorded options of a partition

Known issue: After a first sync with a wrong `--input` is cancelled, the corrected command sorts the files of both inputs, with status 0.

Found in release 2.0 by the model tester "core".

## Cause

`begin` stores the request in the partition (`dataset/snapshot.cc`, `begin_transaction`), an abort keeps it, and `sync/partition_request.cc` starts over only if `--partition` names the partition.

## Tests

- `tests/reproductions/history/bug_823_cancelled_sync_leaves_its_input_to_the_next.py`
