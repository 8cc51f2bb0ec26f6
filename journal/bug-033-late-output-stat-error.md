# Bug 33: a late output whose `stat` fails is ignored

State: fixed

Found by the model tester "storage" (find 7), on 2b3457f.

## Symptom

`OUTPUT-late-1` was a link to a disconnected mount. The next late job sorted its files again, and exited 0.

## Cause

`find_late_outputs` skipped every entry that was no directory, and a failed `stat` gives no type.

## Fix

An entry without a type is an outage if its error is transient, and is otherwise refused by name. Regular files with such a name are still ignored.

The model tester "proof" saw two more forms on 7398888, which passed for unfinished outputs: a link to an empty mount point, and a manifest that is a broken link. Both are refused too, unless the link leads to the job's own output. An empty mount point that is itself named `OUTPUT-late-N` has no such sign.

## Cost

A broken link, or one to an empty directory, named `OUTPUT-late-*` refuses `--exclude-sorted OUTPUT` until it is repaired or removed.

## Tests

`test_late_output_that_cannot_be_inspected_is_refused` failed on 1.2 with exit status 0. The tester's script, which uses `ENOTCONN`, passes. Both cases of `test_late_output_whose_link_has_lost_its_target_is_refused` failed after the first fix.
