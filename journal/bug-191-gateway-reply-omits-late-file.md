# Bug 191: one gateway reply makes a late job omit an intact file

State: fixed

Found by the model tester "clients3" (find 11), on 6491d93. Release 1.2 has it too.

## Symptom

With `--exclude-sorted` and `--max-bad-files`, one reply with status 302 or 400 to the read of a new file's head put that file in `omitted_files`.

## Cause

The check for an outage read a file again only after an I/O error or a denial. Those replies are `kInvalidArgument`, like a malformed file.

## Fix

`sorted_exclusion.cc` treats a refused S3 request as a denial, unless the error is about the content. If the second read succeeds, the command is refused as for an outage. The first version missed status 501 and 507, as the model tester "paths3" (find 6) showed.

## Cost

Up to three more requests for such a file.

## Tests

`test_late_job_omits_a_file_only_for_a_lasting_refusal` omitted the file after one reply before. Its other case, a lasting refusal, still omits it. The original script passes.
