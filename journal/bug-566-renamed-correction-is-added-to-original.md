# Bug 566: renamed correction is added to original

State: open

Class: wrong answer

Cause: Corrections

Known issue: If a sorted file is deleted and its correction arrives under an unrelated name, with another record count or in an otherwise archived night, the dataset holds both with status 0.

Found in release 2.0 by the model tester "dataset-leads". It is what release 2.0 left of [bug 232](bug-232-renamed-and-replaced.md).

## What is fixed

`dataset/renamed_corrections.cc` makes a new file `ambiguous` if its name contains that of a deleted source of its directory. It does so too if both have as many records, while a file that was sorted with the deleted one is still there. The steps withdraw the old file, or keep both.

## What was tried

| Evidence that a late file is a correction | Result |
|---|---|
| Any source of the night is absent, as release 1.3 reported | Every late file of an archived night needs an operator. |
| A source is absent, and one that was sorted with it is still listed | Built. It held back ordinary late files in the tests of one archived depot, of an excluded file, and of files that are deleted one by one. |
| The same, in one directory and with an equal record count | Kept. A depot with batches of one size gets a false report after it deletes a single file. |
| The same, in one directory and with any record count | Built again, and rejected. Of 591 tests, three failed: a simulated month whose files are archived one by one then needed an operator for ordinary late files. It also misses a night's only file. |
| The new name contains the old one | Kept. `a-late.dat` in a night whose `a.dat` is archived is a false report. |

## What no program can tell apart

A night had only `a.dat`. Now it has only `b.dat`, which shares no record with it. Either `a.dat` was archived and `b.dat` is late, or `b.dat` corrects every record. The files, their versions and the commands are the same in both.

## Independent review

The pair is valid: no evidence separates an archived file from one that is corrected in every record. Reporting both is safe, and release 1.3 did, so this is a choice of default. It proposed to report them under `--changed-files replace`. That was not built: a schedule may have the option for good, as `bench/month.py` does, and each late file of an archived night would then wait for an operator.

## Tests

- `test_late_file_that_may_correct_a_deleted_one_is_pending` in `tests/datasets/test_dataset_verdicts.py`
- `test_correction_under_an_unrelated_name_is_not_added` in `tests/known_bugs/test_known_corrections.py`, an expected failure
- `tests/reproductions/dataset-leads/bug_566_renamed_correction_is_added_to_original.py`
