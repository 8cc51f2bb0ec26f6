# Bug 149: `read 'dir/*'` skips an output named `_x` without a message

State: fixed

Found by the model tester "connectors" (find 17), on 2b3457f.

## Symptom

The read exited 0 without the records of `sorted/_urgent`, which a shell's `*` matches.

## Cause

A reader's glob skips hidden names as a job's does, but discarded the list of skipped names.

## Fix

`read` and `find_outputs` name each output that they skip for an underscore. `--exclude-sorted` refuses such a glob. Reading the output was rejected, because a merge of the same glob skips it. Names with a dot stay silent: no shell matches them, and the manual deletes outputs under such names.

The model tester "readers" (find 5) showed a regression: the warning and the refusal remained if another argument named the output. They now apply only to outputs that no argument names.

## Cost

One HEAD or `stat` for each skipped name with an underscore.

## Tests

`test_glob_names_the_output_that_it_skips_for_its_underscore` in `tests/integration/test_read_globs.py`; 1.2 printed nothing. The original script passes.

`test_output_with_an_underscore_is_not_left_out_if_it_is_named` failed before that change. Its script passes.
