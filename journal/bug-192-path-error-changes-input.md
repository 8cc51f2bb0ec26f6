# Bug 192: an I/O error on one path changes a job's input

State: fixed

Found by the model tester "clients3" (find 13), on 6491d93. Release 1.2 has it too.

## Symptom

One `ESTALE` from the `readlink` of a linked `--input` made a job sort an excluded file. `ESTALE` from the `stat` of a staging directory made a merge lack that unfinished night. Both exited with status 0.

## Cause

`resolve_path` took every error for "not a link", and `check_hidden_entry` ignored an entry of unknown type.

## Fix

A command's URLs and their chains of links are resolved with `IoErrors::kReported`, so an I/O error gives exit status 3. An unreadable entry with the name of a staging directory counts as one, and an outage at its output's manifest is reported.

Reporting the error for every caller was rejected: a coordinator must start, and wait, while the mount of its state is disconnected.

## Cost

A client whose own mount of the input or output is disconnected exits with status 3, although the cluster may reach that path.

## Tests

The three cases of `tests/faults/test_storage_errors.py` got exit status 0 before. Both forms of the original script pass.
