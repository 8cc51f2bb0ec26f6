# Bug 191: one gateway reply makes a late job omit an intact file

State: fixed

Found by the model tester "clients3" (find 11), on 6491d93. Release 1.2 has it too.

## Symptom

With `--exclude-sorted` and `--max-bad-files`, one reply with status 302 or 400 to the read of a new file's head put that file in `omitted_files`.

## Cause

The check for an outage read a file again only after an I/O error or a denial. Those replies are `kInvalidArgument`, like a malformed file.

## Fix

`sorted_exclusion.cc` treats a refused S3 request as a denial, unless the error is about the content. If the second read succeeds, the command is refused as for an outage. The first version missed status 501 and 507, as the model tester "paths3" (find 6) showed.

The model tester "clients5" (find 2) showed the same in the maps: a gateway's 302, 400, 501 or 507 for a second omitted a file, since a read of one byte of another file passed. A read of a pinned version now treats an error without an S3 code or request id as an outage, unless it is a denial or a failed precondition. The store's own refusal, such as a 400 for an object with a customer's key, still counts against the file.

## Cost

Up to three more requests for such a file. A gateway that always refuses reads in that way fails a reader after 30 s and a job after 15 minutes, instead of at once.

## Tests

`test_late_job_omits_a_file_only_for_a_lasting_refusal` omitted the file after one reply before. Its other case, a lasting refusal, still omits it. It now uses a store's error, since a gateway's is retried. The original script passes.

`test_page_of_a_gateway_omits_no_input_file` lacked the file's records on 46b7c4b, for each of four statuses. The script of find 2 passes.
