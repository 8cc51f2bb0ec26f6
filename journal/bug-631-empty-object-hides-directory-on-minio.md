# Bug 631: empty object hides directory on MinIO

State: open

Class: wrong answer

Cause: Files that a listing omits

Known issue: On MinIO, an empty object `b.dat` hides the files below `b.dat/`, which are left out without a message.

It is what release 2.0 left of [bug 51](bug-051-object-hides-prefix.md), as a model tester's review of the journal found.

## What was tried

A model reviewer proposed to refuse, on MinIO, every empty object that is named like the data. That was built, as a bad file with three overrides: `--include`, naming it in `--input`, and a checksum file. The script then passed.

It was undone, because it refuses ordinary input. The manual has always said that a file may be empty, as that of an idle depot is, and a directory of small parts often has several. Of 689 tests that were run, 17 cases in 9 tests failed for an empty file that hid nothing. One such depot among 50,000 would fail every night.

| | History A | History B |
|---|---|---|
| The bucket | An empty `b.dat`, and `b.dat/part-0.dat` | An empty `b.dat` |
| Observable | Equal replies to every listing ([bug 795](bug-795-object-hides-files-below-its-name.md) has the requests) | The same |
| Right result | Refuse | Sort the other files |

Not tried: a HEAD for the content type `application/x-directory`, which some programs give their markers. The script's marker has none.

## Independent review

It holds for the S3 requests that were tried. The content type is left to try, and covers only the programs that set it.

## Tests

- `tests/reproductions/known/bug_631_empty_object_hides_directory_on_minio.py`
