# Bug 10: a restored state deletes the ranges of a moved manifest on S3

State: fixed

Found by the model tester "coordinator" (find 15), on 2b3457f.

## Symptom

The state was restored from a backup in which the job was still prepared. Its manifest had been
moved. When the job expired or ran again, cleanup deleted every published range.

## Cause

Cleanup knew published files only from the commit record or the manifest, and both were gone.

## Fix

The input list is staged before every manifest, so it marks a publication. If a job's staging prefix
has a list that the log does not account for, cleanup deletes nothing there. A job also looks for
one before its first task, and logs the files that are there as retained, because its own list may
later get the same name.

A rejected publication leaves a list too, and its files must still be deleted. The log therefore
counts withdrawals, and revocations after a decision, and the lists of later publications have that
count in their names. A list whose count the log has passed is accounted for.

Rejected: letting a rejected publisher delete its list. A stale one would delete that of its
successor's manifest.

Retaining files also raises the count above those of all staged lists. Without that, a second
publication reused the first one's list, and a second restore deleted its ranges (model tester
"identity", find 10; `test_files_of_a_second_moved_manifest_survive_a_second_restore`).

The state keeps format 3. Release 1.2 skips the new record and fields, and then behaves as it would
on a log of its own, with this bug.

## Cost

On S3, one more small listing each time a job prepares its staging prefix, and one in each cleanup.
After a restore, the files of stale attempts stay with the published ones. The state gains two
optional fields and one kind of record, within format 3. If release 1.2 has compacted the log after
a rejected publication, that job's staged files stay.

## Tests

`test_files_of_a_moved_manifest_are_kept`: before the fix, three of its four cases lost files. The
fourth reuses them. `test_job_whose_publication_was_rejected_can_be_discarded` still finds nothing
left. The original script passes in both forms.
