# Bug 142: `verify --input` passes although a late truncated or unfinished file is in no output

State: fixed

Found by the model tester "connectors" (find 2), on 2b3457f, and while fixing [bug 19](bug-019-verify-ignores-replaced-duplicate.md).

## Symptom

After a job with `--max-bad-files`, a truncated `b.dat` or a `b.dat.part` arrived. `verify --input` said ok, with only a notice.

## Cause

The verifier's listing had the job's `--max-bad-files`, and its bad files were ignored.

## Fix

A bad file that is not in the manifest's `omitted_files` is a problem.

## Cost

None.

## Tests

`test_bad_file_that_the_manifest_does_not_name_is_a_problem` failed on 1.2 with exit status 0. The tester's script passes.
