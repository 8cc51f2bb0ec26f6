# Bug 90: one failed scratch disk of several fails the job

State: open

Known issue: If every worker has the same failed disk among its `--scratch` directories, a job with compressed input fails with `scratch_failed`. Restart the workers without that directory, and repeat the command.

Found by the model tester "datapath" (find 1), on 2b3457f.

## Symptom

One disk of four was read-only. Every attempt to map a stream failed. With raw input, a quarter of the attempts failed, and the job survived.

## Cause

`ScratchSpace::choose_directory` (`src/worker/scratch_space.cc`) skips a directory only for lack of space, and `RunSorter::write_file` tries no second one.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_job_survives_one_failed_scratch_directory_of_four`. It has one worker and one stream, and does not count the failed attempts of raw input.
