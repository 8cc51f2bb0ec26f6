# Bug 994: repeated step withdraws its correction

State: fixed

Class: loss

Found by a model tester of the fixes. Release 2.0 has no such step. In bug 990 one command does the same.

## Symptom

If the interrupted withdrawal of a `replace` step is repeated after a sync with `--changed-files replace` has sorted the new content, it withdraws that too. The step exits with 0, and the dataset has neither content.

## Cause

The step's withdrawal names a URL, and takes the content that was last sorted there. Its second command then skips the file as withdrawn content and exits with 0, although its `--allow-overlap` names that file.

## Fix

A sync without `--input`, as every step's is, exits with 1 if a file whose URL it has in `--allow-overlap` has withdrawn content (`check_admitted_files` in `sync/dataset_sync.cc`). The error prints the `dataset restore` command, after which the same sync completes the step.

That command would have restored both contents, and a resent copy would then have brought the old records back. A file's own URL in `dataset restore --file` therefore names only its last withdrawn content in each partition.

The repeated withdrawal itself is [bug 839](bug-839-repeated-withdrawal-passes-strict-read.md). Sorting withdrawn content for `--allow-overlap` was rejected, since an old command could then undo a deliberate withdrawal.

## Cost

A sync without `--input` that keeps a deliberately withdrawn file's URL in `--allow-overlap` fails until that is removed. Earlier withdrawn contents of a URL are restored by a copy's URL, a directory or a glob.

## Tests

- `tests/reproductions/dataset-leads/bug_994_repeated_step_withdraws_its_correction.py`
- `test_step_fails_if_its_new_content_is_withdrawn_and_advice_adds_only_that` in `tests/datasets/test_dataset_corrections.py`
