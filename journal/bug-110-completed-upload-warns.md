# Bug 110: a completed upload warns for ever

State: fixed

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

## What closed it

An omitted file is a pending entry, which ends when its partition accepts that URL, also as an alias. A true repair that equals a sorted file and a wrong file that was sent by mistake leave the same input; a checksum file decides, since content that contradicts it stays omitted. See `test_repair_of_an_omitted_file_is_decided_by_its_checksum_file`. A standalone output keeps reporting what it omitted, which is true of it.

## Independent review

By a model that did not write the above. It cut `b.dat` by one byte, and then overwrote it with a copy of the sorted `a.dat`. The sync exited with 0, and `read --strict` lacked the records of `b.dat`.

- Keeping the entry whenever the repair is an alias would report that. It is also this bug's false warning, for each re-sent file that was cut on its first way.
- The two situations are not always equal. A cut file has readable first records, and a true repair starts with them. Recording their hash would have told the two apart in this experiment, and in most cases of [bug 141](bug-141-reused-url-hides-omitted-file.md). It was not built. It would need an acknowledgement for each repair that changes the start, as that of a wrong header or of foreign content does, and it decides nothing for a file that is unreadable or has no whole record.

Verdict: no default decides every case, so the manual's requirement of a checksum file stands. The claim is too strong for cut files, where a safer default is possible.

## The safer default

A sync now records the hashes of a malformed file's first 16 records, aligned with its start and with its end, since a repair may remove a stray header. A good file under its name is a repair if most of them match, if it has the same version (so the options were wrong), or if a checksum file confirms it. Without a readable record, any file is a repair but an alias. Any other file is sorted, and the entry stays as `unrepaired`. The cost is an acknowledgement for a repair that changes the first records. See `test_file_without_the_records_of_a_cut_one_is_no_repair`.
