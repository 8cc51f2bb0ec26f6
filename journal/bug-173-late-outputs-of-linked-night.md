# Bug 173: --exclude-sorted misses the late outputs of a night that is a symbolic link

State: fixed

Found by the model tester "clients2" (finds 1 and 5), on e733443. Release 1.2 has it too.

## Symptom

After a night was moved to another disk and linked, the manual's recipe for late files published the files of `-late-1` again in `-late-2`, with exit status 0. A glob that matched a link missed the late outputs beside its target, in `--exclude-sorted` and in the warnings of `read`.

## Cause

The coordinator looks for late outputs beside one path of an output: the target for a named link, and the link for a glob's match.

## Fix

The client knows both paths, for a glob's matches too. It looks for late outputs beside the other one, by the coordinator's rule, and names them in the request. Resolving a glob's matches instead was rejected: a repeated command would name other URLs than its job of an earlier release.

## Cost

One listing for each linked output, and one `realpath` for each match of a POSIX glob. A late output that appears beside the other path after the command has started is not excluded.

## Tests

`tests/integration/test_linked_nights.py`: two of the four combinations of link and late output, and the warning, failed on e733443. Both scripts pass.
