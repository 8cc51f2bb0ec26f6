# Bug 33: a late output whose `stat` fails is ignored

State: fixed

Found by the model tester "storage" (find 7), on 2b3457f.

## Symptom

`OUTPUT-late-1` was a link to a disconnected mount. The next late job sorted its files again, and exited 0.

## Cause

`find_late_outputs` skipped every entry that was no directory, and a failed `stat` gives no type.

## Fix

An entry without a type is an outage if its error is transient, and is otherwise refused by name. Regular files with such a name are still ignored.

## Cost

A broken link named `OUTPUT-late-*` refuses `--exclude-sorted OUTPUT` until it is repaired or removed.

## Tests

`test_late_output_that_cannot_be_inspected_is_refused` failed on 1.2 with exit status 0. The tester's script, which uses `ENOTCONN`, passes.
