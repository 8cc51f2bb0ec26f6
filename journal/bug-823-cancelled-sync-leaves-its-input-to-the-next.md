# Bug 823: cancelled sync leaves its input to the next

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "core".

## Cause

`begin` stores the request in the partition (`dataset/snapshot.cc`, `begin_transaction`), an abort keeps it, and `sync/partition_request.cc` starts over only if `--partition` names the partition.

## Symptom

After a first sync with a wrong `--input` is cancelled, the corrected command sorts the files of both inputs, with status 0.

## Cause

A partition without an output kept the inputs of every earlier attempt, unless `--partition` named it.

## Fix

A sync that does not name the partition is refused if a file is only in such an input. The error names both steps. See [the decision](dataset-declarations.md).

## Cost

An input that moves before its partition's first commit, and leaves its files behind, needs one command with `--partition`.

## Tests

- `tests/reproductions/history/bug_823_cancelled_sync_leaves_its_input_to_the_next.py`
