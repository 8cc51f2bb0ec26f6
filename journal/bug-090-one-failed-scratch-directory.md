# Bug 90: one failed scratch disk of several fails the job

State: fixed

Found by the model tester "datapath" (find 1), on 2b3457f.

## Symptom

One disk of four was read-only. Every attempt to map a stream failed. With raw input, a quarter of the attempts failed, and the job survived.

## Cause

`ScratchSpace::choose_directory` (`src/worker/scratch_space.cc`) skips a directory only for lack of space, and `RunSorter::write_file` tries no second one.

## Fix

`choose_directory` skips a directory that is read-only or absent, which then costs no attempt. At first any error of `access` counted, but that call ignores capabilities, and five tests of `test_output_access.py` failed. After a write error other than a lack of space, a directory is the last choice for six hours. A shorter time would let a long stream fail on it repeatedly.

A write is not repeated within its attempt, because the sorted records are consumed. So each disk that fails only while it is written costs one attempt, and three such disks on a sole worker can still fail one command. Its repetition avoids them.

## Cost

Three more system calls for each run file. After one transient error, a worker writes to its other disks for six hours, as far as they have space.

## Tests

In `tests/faults/test_scratch_disks.py`, `test_job_survives_one_failed_scratch_directory_of_four` ended with `scratch_failed` before, and `test_disk_with_a_write_error_gets_no_further_run` found runs on both disks. The original script passes.

The model tester "input3" found that a failed rename did not count as a write error. `ScratchSpaceTest.AvoidsADirectoryAfterAFailedRename` failed before, and its script passes.
