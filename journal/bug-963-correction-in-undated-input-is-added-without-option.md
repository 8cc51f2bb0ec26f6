# Bug 963: correction in undated input is added without option

State: open

Class: wrong answer

Cause: Corrections

Known issue: Without `--changed-files replace`, a file of an undated input that is corrected in every record after the next night has started is sorted beside its old content with status 0.

A model reviewer listed it as the remainder of [bug 787](bug-787-correction-in-undated-input-is-added-to-original.md).

## What was tried

The refusal of a reused name, which `--changed-files replace` has, was applied without that option too. The bug's test then passed, but 12 of 12 ordinary ledger histories with an undated input were refused on their second night, and eight tests of `test_nightly_undated_input.py` failed. It was undone.

## What no program can tell apart

`inbox/a.dat` has other records on the second night. Either it is that night's delivery, or it corrects every record of the first. The files, their versions and the commands are the same in both. Only a required declaration that the input reuses names would separate them, and every such schedule would have to add it.

## Tests

The expected failure is in `tests/known_bugs/test_known_repeated_deliveries.py`.
