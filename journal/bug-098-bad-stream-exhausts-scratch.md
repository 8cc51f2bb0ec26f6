# Bug 98: the runs of a bad stream exhaust scratch

State: fixed

First recorded in [scratch.md](scratch.md), and listed as open by the model tester "known", on 2b3457f.

## Symptom

A good file of 12 MB and a truncated one of 15 MB failed on 20 MB of scratch, with empty `bad_files`.

## Cause

`InputSeal::advance` (`src/scheduler/jobs/input_seal.cc`) omits files only after all maps, and `MapStage::handle_failure` fails the job before that.

## Fix

In a job that may omit files, the first map of a stream that finds no space reads the rest without storing it. If the stream is bad, the map reports that instead. The job reports no shortage while such a map runs. Whenever a map finds no space, the runs of streams that are known to be bad are deleted. Until then they stay, since a repaired file may start with the same runs.

An earlier fix (0bc2528) read all unmapped input before it reported a shortage, at each resumption. It was reverted (df3575d), because simulator seed 17004423 exceeded the budget for repeated work.

## Cost

One new field in the protocol. With `--max-bad-files` or `--prepare`, a good stream that meets a full disk is read to its end once before it moves, and again if the job is continued or its input changes. A job that may omit no file can still fail with `scratch_exhausted`, without naming a bad stream. The simulator's workers do not model the check.

## Tests

`test_runs_of_an_omitted_stream_do_not_exhaust_scratch` in `tests/faults/test_scratch_recovery.py` lacked scratch before in all six cases. `test_good_stream_that_does_not_fit_is_not_omitted` is the nearest ordinary case.
