# Bug 7: after an unmount, the output is published beneath the mount point

State: continued

What release 2.0 left of it is [bug 582](bug-582-output-is-published-beneath-unused-mount.md) and [bug 583](bug-583-absent-mount-gets-new-state.md).

Found by the model tester "storage" (find 1), on 2b3457f.

## Symptom

The output's mount was absent for a few seconds during the reduces. The coordinator created the output's parents and staging directory on the file system beneath the mount point, recomputed the ranges, published there and reported success. After the remount the output did not exist.

## Cause

A failed reduce returns the commit to `preparing`, which creates every missing ancestor. Nothing recorded that the path had been on a mount. Bugs 8, 9 and 81 have the same cause.

## Fix

`storage/known_mounts` remembers the mount points that a process had at its start or has used since. A path below one that is no longer in the mount table is `kUnavailable`. `MountedStorage` checks before and after every operation that creates, publishes or deletes, and after every `ENOENT`; listings check each directory. The scheduler already waits for unavailable storage, so it is unchanged, and the accepted ranges stay.

A coordinator keeps the mount points that it has used in a local file, so that a restart without the mount waits too. `sort` keeps that file in its work directory.

The model tester "mounts" broke the first version in five ways, now fixed: a file of mount points that vanished with its own mount made the process forget them; a container's volume stayed a mount point while it showed the host's bare directory, so the mounted directory is now compared too; the removal of a mount point's parent hid it; the file was read after every change of the mount table, which a hung home directory blocked; and a resumed `sort` waited without a message.

Four more of its finds are fixed:

- The file's name held the host name, so a new container with a lasting home knew no mount, and two coordinators with one host name waited for each other's mounts. Each line now names its owner by host name and `--listen`. Another owner's line applies only while its mount point is an empty directory or does not exist. Nothing else tells a former host name from another host that has the same files without a mount.
- The kernel reports no change when a directory above a mount is renamed. The table is now read again for each submission and input listing. The old path then counts as an absent mount.
- One night's absent input mount ended the nightly command before it checked the other nights. It now reports that night, checks the others, and exits with 3.
- From reading only: `stat` does not trigger an automount at the last component, so an expired one could stay absent. A listing or a write now looks up `PATH/.` before it reports an absence. The kernel of the tests has no autofs, so this was not run against an automounter.

The model tester "copies" found three more:

- Another owner's line replaced the entry of a mount that a standby had at its start, and the next read of the file erased it. Such an entry now returns to its state at the start.
- A file that was created beneath an absent home directory counted as an operator's edit, and erased every saved mount. A new file now starts with a random ID, and only a file with the same ID erases entries. An inode number would not do, since editors replace the file. An older copy of the same file still counts as an edit.
- A healthy path is refused after its bind source changed. The mount table shows the same for a container whose host lost the mount, so the refusal stays. The message now names both source directories, and the manual and the upgrade table state the rule.

The model tester "final" (find 5) deleted the file under a running coordinator, which never saved its mounts again. A thread now reads the file every 2 s and at each submission for a POSIX output, and saves the used mounts again if it is missing or has another ID. That also covers a home directory that returns and hides the file beneath it. The thread reads without the lock, and a submission waits for at most 1 s, because a home directory may hang. An editor that writes in place empties the file first, which made the thread save the deleted line again; a file that has been empty for less than 10 s is now ignored.

A mount that covered another whole file system left a mount point with the same root. The table now counts the distinct devices that are stacked at a mount point, and fewer than were known is an absence. The count survives a reboot, unlike a device number, and a file system that was mounted twice counts once.

One CI run found a staging directory beneath a mount that was detached between the check and the `mkdir`. Each `mkdir` is now relative to a descriptor of its parent that was opened before the check. Files are only created in existing directories, so the window remained only for a `--state` that is the mount point itself. A log write now checks the mount again between its temporary file and its link, and deletes a temporary file beneath the mount point. After a later unmount, the link finds no source.

The model tester "core2" (finds 3 to 5) found more:

- The mount of a symbolic link is not that of the resolved path, so it was never saved. A coordinator now also saves the mounts of its start. Such a line applies only to a path below it, while its mount point is empty or missing, so a temporary mount costs nothing later.
- The file was named by the resolved `--state`, which differs while such a link is absent. It is now named by the absolute path with its links unresolved; `cluster` passes that on, also for the state in its `--directory`.
- A mount that a later mount of an ancestor covered stayed in the table. It is now left out, by the parent IDs.
- A file server's own disk was unmounted during the reduces, and the job staged its output again beneath it. The commit now applies the input's rule to one accepted range: it waits while that is absent, and its nearest directory is empty and older than it. Before the first accepted range there is no time from that server to compare with, and an old empty directory is also what a new job finds.

The model tester "state2" (finds 2 to 4) broke an earlier form of that fix, a single file for all states. One cluster's lines refused another's jobs, deleting them left the first cluster unprotected, and a hung mount of one blocked the other's start. Each state has its own file again.

`test_mount_that_was_removed_permanently_can_be_left_out[forget]` failed once under load, and left no log. Reading found two races with its edit in place, in which a deleted line came back. A truncation sets the size before the modification time, so an empty file could look old; the 10 s now count from the first read of the empty file. And the thread saved the mounts of the start after an empty read, even if its second read found the edited file; it now saves them once for each file ID. Each race has a test that forces it. Neither is proven to be the cause of that failure, which 120 repeats on the earlier code did not show again.

Rejected:

- Creating ancestors only before a job's first range. It misses a queued job, a new job, and an output directly below the mount point, and refuses a parent that was deleted on purpose.
- A mount point or device number in the job's record. Hosts mount one tree in different ways, and the state cannot record the absence of its own mount.
- Comparing a mount's source or device, which would tell two stacked file systems apart. Both change at a reboot or a file server's failover.
- `/etc/fstab`. Cloud images list disks with `nofail` that never exist.

### What has no fix

| | History A | History B |
|---|---|---|
| Before | A coordinator used the mount `/data` for its state and outputs. Its home directory and the mount are gone. | Nothing ran. `/data` is a new, empty directory. |
| Observable at the start | No file of known mounts, no mount at `/data`, an empty directory | The same |
| Right result | Wait | Create the state |

Likewise, a line of another owner whose mount point has files is either this host under a new name, with stray files beneath the mount point (wait), or another host that has the data without a mount (proceed). `RequiresMountsFor` and `RANGESORT_KNOWN_MOUNTS_FILE` supply the missing fact.

If the state survives elsewhere, as on S3, it could hold a second copy of the lines. That was not built: an operator could then forget a mount only by editing both.

The model tester "repairs3" found two needless refusals that remain (finds 2 and 3, on 67698eb), both regressions against 1.2. A mount that was present at an earlier start, and has since been removed or replaced by an empty one, refuses jobs until its line is deleted. And two clusters with one home directory and the same `--state` path on different volumes share one file, so the second waits; `RANGESORT_KNOWN_MOUNTS_FILE` separates them. In both, the coordinator sees what it would see of an absent mount.

Its find 8 was a regression too: with a shared home directory, a mount that only the standby's host has refused an input glob of the leader that could match it. A listing now ignores a missing mount point that only other owners had at their start. Ignoring all lines of other owners was rejected, because after a change of host name or `--listen`, a glob would silently lack the files of an absent mount. A mount that any earlier listing has entered is saved as used, and still counts.

No rule is right for both of these, so the state of the mount point picks the likelier one:

| | History A | History B |
|---|---|---|
| Before | Another host had `/mnt/x` at its start. | This host had it under its former name, and has lost it. |
| Observable | An unused line of another owner, and no mount at `/mnt/x` | The same |
| Right result | Proceed | Wait |
| Assumed if `/mnt/x` is | Missing, or has files | An empty directory |

`test_unused_mount_of_another_owner_refuses_a_glob_only_on_its_host` has the two wrong assumptions as expected failures.

## Cost

One `poll` for each check, and one more path resolution for each listed directory and each `ENOENT`. The table is read again after a mount changes, and for each submission and input listing. One synced line and two reads of the file for each new mount point, one synced write at a start with new mounts or a new owner, whose lines are never pruned, and one read every 2 s. One `stat` for each step of a commit. After a mount is removed permanently, its paths are unavailable until the operator deletes that line or restarts the process, as the message says. No format or protocol changes.

## Tests

In `tests/faults/test_absent_mounts.py`, `test_output_is_not_published_beneath_its_mount_point`, `test_queued_job_waits_for_the_mount_of_its_output` and `test_standby_of_another_host_waits_for_a_mount_that_it_has_not_used` fail on 2b3457f. The ordinary cases are `test_deleted_parent_of_an_output_on_a_mount_is_created_again` and `test_mount_that_was_removed_permanently_can_be_left_out`. `storage/unmounted_output.py` passes.

These fail on 7a18c38: `test_coordinator_with_a_new_host_name_knows_its_mounts`, `test_successor_does_not_wait_for_a_mount_that_only_its_predecessor_needs`, `test_absent_mount_is_noticed_after_a_directory_above_it_was_renamed` and `test_absent_input_mount_of_one_night_does_not_end_the_checks_of_the_others`.

These fail on ed31027's version of `known_mounts.cc`: `test_standby_that_shares_the_file_of_known_mounts_keeps_a_mount_of_its_start`, `test_mount_stays_known_after_the_file_of_known_mounts_is_replaced` and, for its message, `test_changed_bind_source_is_named_and_accepted_after_its_line_is_deleted`.

In `tests/faults/test_known_mounts.py`, all tests but the ordinary case `test_file_system_that_was_mounted_twice_can_be_mounted_once` and that of the editor fail on e733443. The latter failed on the first version of the thread.

In `tests/faults/test_undetected_mounts.py`, all but the ordinary case `reused` fail on a424ffb.

In `tests/faults/test_saved_mounts.py`, `test_saved_mounts_apply_only_to_their_state[other-False]`, `test_line_stays_deleted_if_the_edit_ends_after_an_empty_read` and `test_truncated_file_with_an_old_modification_time_counts_as_an_edit` fail on 8033cd0. The scripts of finds 2 to 4 of "state2" and of find 3 of "core2" pass.

`test_missing_mount_of_another_host_refuses_a_glob_only_if_it_was_used[unused]` and `test_unmount_during_a_log_write_leaves_nothing_beneath_the_state[create.write]` fail on 46b7c4b. The script of find 8 of "repairs3" passes.

The other expected failures are `test_coordinator_with_a_new_home_directory_knows_its_mounts` and `test_restart_knows_a_mount_that_was_first_used_while_the_home_was_absent`. Both are history A. `test_coordinator_with_a_new_address_waits_for_a_mount_point_with_stray_files` is that of a mount point with files. A file server's disk before the first range has none.

## Release 2.0

The file of known mounts is gone; see [root markers](root-markers.md). The state records the mounts, so a new home directory, host name or address forgets none, and hosts that share a home directory no longer wait for each other's. An inode number tells stray files beneath a mount point from the same directory without a mount. A job records the change time of its output's parent, which covers a file server's disk before the first range.

Two pairs of situations remain indistinguishable:

| | Wait | Proceed | Declaration |
|---|---|---|---|
| No saved id, an empty `--state`, and only new workers | A new container, whose state's mount is absent | A new cluster | `--cluster-id ID` |
| An empty directory that no job has used, and no leader has had as a mount | Its mount is absent | It is an ordinary directory | `RequiresMountsFor` |

`test_cluster_id_protects_a_coordinator_that_has_lost_its_home_directory` and `test_unit_with_the_documented_drop_in_requires_its_mounts` test the declarations. The other former expected failures are `test_successor_waits_for_a_mount_point_with_stray_files` and `test_mount_of_an_earlier_leader_refuses_a_glob_under_any_host_name`.

## Independent review

A model reviewer that wrote none of the above tried to refute both pairs. As first stated, both were too wide.

- **An unused mount under another host name: refuted.** A container with a new name published beneath its absent output mount, with status 0, where 1.3 with a lasting home waited. So did a host whose record a successor had overwritten with its own name. Every mount of a leader is now expected on all hosts while its mount point is empty or missing. That costs little: the first listing that can match such a mount enters it, and made it expected everywhere anyway. A standby's mounts are not recorded, so find 8 of "repairs3" stays fixed. A host that lacks a former leader's mount on purpose now needs `--forget-mount`, also before the first job.
- **A new coordinator with old workers: refuted.** A lost state and an absent one differ in whether the state's mount is present, and the workers can remember that mount. They now keep the state's record in their scratch marker. A leader of another cluster id expects those mounts, and admits such a worker only after a log write has succeeded (`test_workers_join_no_new_state_beneath_their_state_mount`). The new state beneath the mount point exists by then, and may have accepted a job, but no old worker runs it. Refusing all workers of another cluster id was rejected: it ends the recovery from a lost state. Creating the state only when a worker has joined was rejected: clients submit to clusters without workers.
- **Not refuted.** With new workers too, no process and no disk has a trace of the cluster. On FUSE, the new state makes the mount point nonempty, which another host name must accept. A mount that no leader has ever had has left no record; `/etc/fstab` is absent in containers, and refusing every empty directory would refuse each new output directory. Release 2.0 does not read the file of release 1.3, so its first start is such a case.

A second model reviewer considered creating a state only on an explicit request. A container's start command would carry that request at every start, which is the case at issue. It also noted that the test of `RequiresMountsFor` examines the unit, and starts no service without its mount.

Verdict: the requirement stands for the table above and for that FUSE case.
