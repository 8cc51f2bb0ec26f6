# Bug 81: one `--prepare` while the input is unmounted deletes the day's runs

State: fixed

Found by the model testers "input" (find 13) and "storage" (find 4), on 2b3457f.

## Symptom

The hourly preparation ran while the input's mount was absent, exited with 0, and emptied the workers' scratch.

## Cause

A preparation accepts a URL that matches nothing, and replaced the job's input by that listing.

## Fix

On a [known mount](bug-007-output-beneath-mount-point.md) the command now ends with status 3 and changes nothing. Apart from that, a preparation leaves its job as it is if one of its URLs matches nothing although the job has files from it. A refusal was rejected: the day's only file may have been withdrawn, and the final command decides that anyway.

The model tester "patterns" (find 8) showed that one withdrawn file then stopped the preparation of all other inputs. The job now stays as it is only while the listing has no more bytes than the job, so the smaller amount of work is lost.

The model tester "core2" (find 2) showed that a preparation still dropped the runs of a file server's unmounted disk below an input URL. It now exits with status 3; see bug 8, and `test_prepared_job_keeps_the_files_of_an_unmounted_server_disk`.

## Cost

While such a URL stays empty, the other URLs' new files wait until they outweigh its files. If it was an absent mount that is not known, its files are then mapped again. `Provenance` has a new optional field, which is not published.

## Tests

`test_emptied_input_does_not_stop_the_preparation_of_more_new_input` fails on 7a18c38. `test_command_during_the_absence_of_an_input_mount_keeps_the_prepared_runs` and `test_preparation_whose_input_matches_nothing_keeps_its_runs` fail on 2b3457f. `storage/prepare_while_unmounted.py` and `input/preparation_without_mount_drops_runs.py` pass.
