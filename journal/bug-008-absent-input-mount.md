# Bug 8: an absent input mount is taken for deleted files

State: fixed

Found by the model tester "storage" (find 2), on 2b3457f. The model tester "core" found the same in the commit's listing (find 14) and in the cleanup after `cancel` (find 8).

## Symptom

One depot's mount was absent when the last map ended. The job dropped that depot's runs, published without its records and exited with 0. If the mount vanished after the seal, the manifest named no late file and had no warning.

## Cause

An empty mount point gave a complete listing without the files, and the seal follows any complete listing.

## Fix

- A listing that reaches a [known mount](bug-007-output-beneath-mount-point.md) that is absent is unavailable. That holds for a new or continued command too, and if an automounter has removed the mount point.
- A file server whose own disk is unmounted, and a standby that never had the mount, show no change in the mount table. So the listings of the seal and the commit also test each missing file. A deletion changes the nearest remaining directory; if that is empty and its change time precedes the file's, the file was not deleted, and the job waits. Both times come from storage, not from the coordinator's clock.

Rejected: taking every absent or empty directory for an outage. Withdrawing a depot's only file is ordinary, and must give `removed_sources` as before.

The second rule needs a running job. A new or continued command sees a server's bare mount point as an empty directory, as does every other program. If the job had mapped files from there, it names them in `removed_sources`.

The model tester "core2" found two more ways. The command that continued a prepared or failed job listed without that job's files, so it took a file server's unmounted disk for a deletion (find 2). It now makes the same check, for the files that it still selects, and exits with status 3. A standby that restarted without a mount had no line for it (find 4); see the mounts of a start in bug 7. `tests/faults/test_undetected_mounts.py` covers both.

The model tester "state2" found a gap and a regression in those fixes:

- The restarted standby still left a depot out if its mount point was missing too, or was a container's volume that showed the host's bare directory (find 1). Listings now also visit the saved mounts of a start. Their lines now hold the source directory and the owner, and that owner waits for an empty mount with another source. Another host may rightly mount another source, so its lines are not compared.
- sshfs reports the modification time as the change time, so withdrawing a prepared file with a future time looked like an absent mount (find 7). For such a version, the check of a continued job uses the job's end if that is earlier. This one comparison relies on the coordinator's clock. A withdrawal while the job runs still waits until the empty directory is removed, as the message says.

Their tests are in `tests/faults/test_saved_mounts.py`, and fail on 8033cd0, apart from the ordinary case `filled_volume`. Both scripts pass.

## Cost

Those of bug 7, and for each listing of the seal or commit one pass over the pinned names. Only a file whose directory has no listed file costs system calls.

## Tests

In `tests/faults/test_absent_mounts.py`, these fail on 2b3457f: `test_seal_waits_for_an_absent_input_mount` and `test_job_waits_while_a_file_server_shows_its_bare_mount_point`, whose jobs use the listing of the absent mount, and `test_map_waits_for_a_mount_that_its_worker_has_used`. The ordinary case is `test_file_that_is_deleted_from_a_present_mount_is_a_removed_source`. `storage/unmounted_input.py` and the script of find 8 pass. The script of find 14 gives no verdict: it never restores the mount, and ends after 100 s while the commit waits for it.
