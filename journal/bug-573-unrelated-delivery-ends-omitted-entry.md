# Bug 573: unrelated delivery ends omitted entry

State: fixed

Class: wrong answer

Found in release 2.0 by the model tester "dataset-leads". It is what release 2.0 left of [bug 141](bug-141-reused-url-hides-omitted-file.md) and [bug 110](bug-110-completed-upload-warns.md).

## Symptom

An unrelated delivery under the name of a bad file without a readable record counts as its repair, and `read --strict` passes without that file.

## Cause

Without a readable record, any good file that was no alias counted as the repair.

## Fix

Nothing confirms such a repair, so the entry becomes `unrepaired`. A checksum file confirms it, as does the end of an upload under a temporary name.

## Cost

The repair is sorted, but needs one acknowledgement. That affects a file with a wrong header, an error page, and a zstd file that is cut in its first block.

## Tests

- `tests/reproductions/dataset-leads/bug_573_unrelated_delivery_ends_omitted_entry.py`
- `test_completed_copy_is_a_repair_only_if_the_cut_file_had_one_of_its_records`
