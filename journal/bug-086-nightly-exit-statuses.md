# Bug 86: wrong exit statuses for late jobs, an empty night and a night of copies

State: fixed

Found by the model testers "operator" (find 11) and "leads" (find 7), on 2b3457f.

## Symptom

A failed or unfinished late job gave 4 instead of 1 or 3. The repeat of a night with `--allow-empty` gave 4, and a night of only copies gave 2.

## Cause

The late check discarded the job's status, and accepted `no_files` only for earlier nights. Only `--prepare` accepted `all_sorted`.

## Fix

A late job gives 4 only if it is refused, or fails with an error of its input. An input without records needs no late job, in any night; the new reason `no_records` covers directories of empty or excluded files. A night of copies is published as an empty output, which records what it skipped and lets later commands check the night. A night of only empty files is still refused.

## Cost

A night of copies takes one dry run and one more submission.

## Tests

In `tests/integration/test_nightly_window.py`: `test_failed_and_unfinished_late_jobs_keep_their_exit_status`, `test_empty_night_that_was_allowed_can_be_repeated` and `test_night_of_copies_gets_an_empty_output` got the statuses above before the fix. `test_night_of_empty_files_is_refused` has the nearest refusal. The three original scripts pass.
