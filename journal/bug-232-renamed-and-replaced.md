# Bug 232: a file that is renamed and replaced between two syncs counts as new

State: continued

What release 2.0 left of it is [bug 566](bug-566-renamed-correction-is-added-to-original.md).

The remainder of [bug 184](bug-184-undated-input-is-sorted-again.md), judged by a model tester.

## The two situations

| | History A | History B |
|---|---|---|
| Events | `a.dat` is deleted, and `b.dat` is its correction, with every record changed. | `a.dat` is archived, and `b.dat` is a late file. |
| Input | Only `b.dat`, which shares no record with `a.dat` | The same |
| Right result | Only the records of `b.dat` | Those of both |

Making each late file pending once a sorted one is absent would be safe, but would hold back every late file of an archived night. So a correction must keep the file's name, or the operator withdraws the old file. See `test_correction_under_another_name_needs_a_withdrawal`.

## Independent review

A model reviewer tried these kinds of evidence.

| Evidence | Result |
|---|---|
| Common records | Used already: with 400 of 500 records unchanged, `b.dat` is pending. |
| The same name but for `.gz` | Used since [bug 264](bug-264-correction-with-another-compression.md) |
| Equal size or keys | Not run. Batches of a fixed size have the first in B, and a correction of the keys lacks the second in A. |
| Other sorted files of the night are still listed | Not run. It fails for a night of one file, and for input that is archived file by file. |

Verdict: the requirement stands for unrelated names. The only safe default is the rejected one, which holds back the late files of every archived night.
