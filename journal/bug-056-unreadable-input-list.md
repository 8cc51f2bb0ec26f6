# Bug 56: a job succeeds with an input list that its readers refuse

State: fixed

Found by the model tester "design" (find D4), on 2b3457f.

## Symptom

A job of 82,000 long paths that are not UTF-8 succeeded. `verify` then refused its `_inputs.json` as too large; a repeat and `--exclude-sorted` use the same reader.

## Cause

The listing counted each URL's bytes, but the document has them in hex or with JSON escapes, at up to six times the size. Nothing compared the document with the readers' limit.

## Fix

The check at the end of the listing counts each name as it is encoded, so the job is refused before any work. That is still an estimate, which leaves out versions and patterns. So the publisher also compares the real document with the readers' limit, and fails the job before it writes anything.

Readers keep the earlier estimate, so that no published output becomes unreadable. Raising their limit sixfold was rejected, because they hold the document in memory.

## Cost

One JSON encoding of each name in each listing; no storage request. No change of format or protocol.

## Tests

- `tests/integration/test_input_list_size.py`: 20,000 names with control characters are refused, and as many plain ones are accepted. Before the fix both were accepted.
- `PublicationTest.InputListThatReadersWouldRefuseIsNotPublished`: before the fix, the publication was built.

The original script passes: its job is refused.
