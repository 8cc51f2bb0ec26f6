# Bug 13: after month end, a copy that a night had skipped is sorted again

State: fixed

Found by the model tester "operator" (find 2), on 2b3457f.

## Symptom

April 1 skipped a re-sent file of March 31. March was merged and its daily outputs were deleted. The next late check sorted the copy, with exit status 0.

## Cause

`--exclude-sorted` read only the sources of the outputs that it was given. An output named its skipped copies, but neither their content nor their holder.

## Fix

An input list has `skipped_copies`: the digest and the holder of each file that was skipped for another night's output. A merge inherits them. A later job on that input looks for the holder:

| The holder's night | The copy |
|---|---|
| Has an output, named or not | That output is excluded too. If it was sorted again without the file, the copy is sorted (bug 14). |
| Has none | Refused under any name. No program can tell a merged output from a withdrawn one. |

A late check that found only a copy published nothing, and so recorded nothing. It now publishes one empty output. Lists of 1.1 and 1.2 give only a URL, so a file there is refused unless an excluded output holds it.

Rejected options:

- Recording the version instead of the digest. A `chmod` or another upload would make the copy new.
- Applying the record to other nights' input. An idle depot's constant report would then stop a whole night.
- Refusing every late file of a night whose neighbour was deleted. That is bug 83.

A copy that first arrives after the deletion is compared with nothing, like one from outside the window. The manual says how long to keep the outputs.

## Cost

An optional member of the input list, with one entry for each copy. A holder that is not named is read too, unless another output has the content. If a holder is gone, the heads of the late files are read a second time, and the night's late files wait until the copy is removed. A late copy costs an empty job.

## Tests

Five tests of `test_skipped_copies.py` failed on 1.2, where the copy was sorted or left no record. Others cover the nearest ordinary cases. The tester's script passes.
