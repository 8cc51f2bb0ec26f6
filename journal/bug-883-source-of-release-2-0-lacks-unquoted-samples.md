# Bug 883: source of release 2.0 lacks unquoted samples

State: open

Class: wrong answer

Cause: Detection of overlapping files

Known issue: If release 2.0 or earlier sorted a CSV file with quotes, a copy with other quoting is sorted again with status 0. So is such a copy of any CSV file if it has also changed and their sizes differ more than about fourfold.

It is the remainder of [bug 960](bug-960-grown-csv-copy-with-other-quoting-is-sorted-twice.md), as its developer found.

## Why it is open

The stored digest has only hashes of the quoted records. By those, a requoted copy equals an unrelated file. Guessing the old quoting from the new file covers only producers that quote every field. Reading the stored records again would need a job for each old partition. Neither was built.

A model reviewer added the second case: only the base sketch has a form without quotes. A requoted copy of 3,000 records was refused with 15,000 records, but sorted with 30,000. No fix was attempted.

## Tests

The expected failures are in `tests/known_bugs/test_known_repeated_deliveries.py`.
