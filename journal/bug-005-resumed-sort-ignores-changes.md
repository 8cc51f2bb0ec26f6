# Bug 5: a resumed `sort` publishes a file that was deleted or replaced

State: fixed

Found by the model testers "coordinator" (find 2) and "input" (find 11), on 2b3457f.

## Symptom

After Ctrl-C, a user deleted or corrected a wrong file and repeated `sort`. It exited 0 with the old
records, and after a deletion without any warning.

## Cause

An interrupted job stays `RUNNING` in the log. The command attached to it as to a cluster's running
job, and ignored what its own listing showed.

## Fix

A command that runs its own coordinator holds the work directory's lock, so an unfinished job that
it finds was interrupted. It continues that job like a failed one. A second `sort`, which follows
the first, does not claim this.

The new coordinator could also publish before the command was admitted. The commit of such a job now
starts only after a client has submitted or awaited a job in that epoch. Rejected: holding the whole
job, which would abort the tasks of a `sort` whose coordinator alone has crashed; and starting the
workers late, since a commit needs none.

A commit that was already decided cannot change. If the input differs, the command lets it finish,
submits again, and exits 1 with `input_changed`.

## Cost

None for unchanged input. As after a failure, a resumed `sort` without ranges takes new files, or is
refused for an unfinished upload.

## Tests

`test_interrupted_sort_resumes_on_the_present_input` interrupts the reduce phase and the commit;
before the fix, the output held the old records. The original scripts pass.
