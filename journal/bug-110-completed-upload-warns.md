# Bug 110: a completed upload warns for ever

State: partly fixed

Known issue: If an omitted file is repaired as an exact copy of a sorted file, readers and the month's merge still report it as omitted. If the depot confirms that it is a copy, no record is missing.

Found by the model tester "clients" (find 13), on 2b3457f.

## Symptom

A night omitted `b.dat.part`. Its late output held `b.dat`, but a read of both still warned.

## Cause

Readers compared whole URLs, and an upload always changes its name.

## Fix

Under the rule of [bug 44](bug-044-merged-read-hides-late-file.md), a URL also counts as held without its upload suffix. Merges would otherwise have inherited the false warning.

The model tester "merges" (find 4) showed that an upload that completes as a copy is still reported: no output records the repair. `test_month_does_not_report_an_upload_that_completed_as_a_copy` is an expected failure. The late job could publish an empty output that records the copy, and readers could count that URL as held. That was not attempted: a depot that answers a request for its bad file by sending another file again leaves the same input, and the warning is then the only trace of the missing records.

## Cost

None.

## Tests

In `tests/integration/test_merge_warnings.py`: `test_merged_read_does_not_warn_of_an_upload_that_a_late_output_holds`, which got the warning on 1.2, and for both readers `test_repaired_file_is_not_reported_where_it_is_held`. The original script passes.
