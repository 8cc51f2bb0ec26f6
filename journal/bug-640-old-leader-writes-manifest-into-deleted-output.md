# Bug 640: old leader writes manifest into deleted output

State: open

Class: wrong answer

Cause: Earlier releases

Known issue: A paused leader of a release up to 1.2, or its delayed request, can still write a manifest into a deleted S3 output. Reads then fail until it is deleted again.

It is what release 2.0 left of [bug 39](bug-039-stale-manifest-revives-deleted-output.md), as a model tester's review of the journal found.

## Why no fix exists

Releases up to 1.2 publish with one conditional PUT, which nothing can abort. No later code runs between its start and its effect.

| | History A | History B |
|---|---|---|
| Events | The PUT is delayed, the user deletes the output, and the PUT arrives | The PUT arrives at once, and the range files are later lost |
| The store afterwards | The manifest, and none of its files | The same bytes |
| Right result | There is no output | A published output has lost its records |

Reporting no output would hide the loss of history B, so readers fail and name the missing file. They return no wrong record. Only an object at the manifest's key would fail the PUT, and a deleted output has none. Deleting the manifest again repairs it.

## Independent review

It holds: no later code runs. Since reads fail and return no record, the effect is a broken promise rather than a wrong total.

## Tests

The expected failure in `tests/known_bugs/test_known_storage.py` delays the request of release 1.0, and requires that `read` fails without a record.
