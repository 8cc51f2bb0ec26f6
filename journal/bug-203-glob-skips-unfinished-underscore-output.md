# Bug 203: a glob does not name an unfinished output `_x`

State: fixed

Found by the model tester "clients3" (a lead), on 6491d93.

## Symptom

`read 'sorted/*'` and `find_outputs` gave no warning while the job of `sorted/_x` was unfinished.

## Cause

The warning of [bug 149](bug-149-glob-skips-underscore-output.md) required a manifest.

## Fix

A staging directory counts too: beside the output on POSIX, and below `_data/` on S3. As for a finished one, `--exclude-sorted` refuses such a glob. The Python reader now ignores a skipped directory that it may not read, as the program does.

## Cost

One listing for each skipped name with an underscore.

## Tests

`test_glob_names_an_unfinished_output_that_it_skips_for_its_underscore` lacked the warning on both storages before the fix.
