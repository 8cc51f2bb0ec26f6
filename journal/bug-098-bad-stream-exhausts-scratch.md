# Bug 98: the runs of a bad stream exhaust scratch

State: open

Known issue: The runs of a truncated compressed file stay until all maps end, so a job with `--max-bad-files` can fail with `scratch_exhausted` without naming that file. Add scratch, or find the file with `gzip -t` or `zstd -t` and remove it.

First recorded in [scratch.md](scratch.md), and listed as open by the model tester "known", on 2b3457f.

## Symptom

A good file of 12 MB and a truncated one of 15 MB failed on 20 MB of scratch, with empty `bad_files`.

## Cause

`InputSeal::advance` (`src/scheduler/jobs/input_seal.cc`) omits files only after all maps, and `MapStage::handle_failure` fails the job before that.

## Fix

Not attempted yet. An earlier fix (0bc2528) was reverted (df3575d), because simulator seed 17004423 failed with it.

## Tests

Expected failure in `tests/known_bugs/test_known_capacity.py`: `test_runs_of_an_omitted_stream_do_not_exhaust_scratch`. It does not check that the error names the stream.
