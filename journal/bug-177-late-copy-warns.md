# Bug 177: an exact copy that arrives during the night's job is reported as missing for good

State: fixed

Found by the model tester "operator2" (find 7). The night's warning is also in 1.2.

## Symptom

With `--duplicate-files skip`, a copy arrived between the seal and the commit. Every read of the night, and of its month, warned of `late_files`. No record was missing.

## Cause

The late check found nothing to sort, so no output ever held that URL.

## Fix

With `skip`, the commit compares its late files with its sources, and marks the equal ones with `is_copy` in `late_file_details`. Readers do not warn of those, and merges do not inherit them. They stay in the night's `late_files` and in its status, which name every file that arrived too late.

Under `refuse`, the job would have failed for the copy, and under `keep` it would have sorted it, so both still warn.

The model tester "warnings2" (find 9) showed the same for an empty late file, and for a new file that arrived twice. An empty file now has `is_copy` under every policy. With `skip`, so does one that equals an earlier late file, which is the one that the late job sorts.

## Cost

With `skip`, the commit reads the head of each late file, and all of a copy. Of several new late files it reads the first 2,049 records, and all of those that start alike. Under any policy it reads the head of each compressed late file.

## Tests

`test_only_a_copy_that_would_be_skipped_gives_no_warning` in `tests/faults/test_late_copies.py` had the copy's warning before. The tester's script passes.

`test_empty_and_repeated_late_files_give_no_warning_after_the_late_job` failed before the repair. The script of "warnings2" passes.
