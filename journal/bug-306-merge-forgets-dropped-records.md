# Bug 306: a source of a merge of deduplicated outputs is skipped

State: fixed

Found by a model tester, before the feature was released.

## Symptom

U is the `--unique` output of a file, and M a plain merge of U. A sort of M and the file with `--duplicate-files skip` exits with status 0, and has 1,000 of the file's 4,000 records.

## Cause

M inherits U's source files, but not its `deduplication`, on which the refusal depended.

## Fix

`refuse_inherited_drops` refuses that option for any output whose sources have more records than it holds or has dropped itself. `test_sources_of_an_output_are_skipped_only_under_its_options` covers it.
