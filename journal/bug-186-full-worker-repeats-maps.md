# Bug 186: a worker without scratch repeats maps that cannot succeed

State: open

Known issue: While a job's other workers are away, one with full scratch repeats maps that fail, so `reexecuted_bytes` can exceed the input. The output is correct; give that worker scratch, or stop it.

Found by the model that repaired the scratch fixes, as a rare failure of a fault test, on a240cc2. Release 1.2 has it too.

## Symptom

`test_job_waits_for_restarting_holders_while_the_other_worker_is_full` failed once under load, with 34 MB repeated against a bound of 31.5 MB. If the holders return 1 s apart, it fails every time, also on 2b3457f.

## Cause

While both holders are away, the full worker gets two maps at a time, and each fails three times before the shortage is reported: 18 MB of the input's 24 MB. The holder that returns first then reruns the other's maps.

## Fix

Not attempted. One failure on a worker that reports too little scratch could be final.

The model tester "review2" found the first form of that expected failure weaker than the fault test; it now keeps the other assertions, and a ceiling of 1.75 times the input.

## Tests

The fault test's outcome depended on the order of the two restarts. It now pauses the coordinator until both holders have started, with its bounds unchanged. The other order is an expected failure with the same bound, in `tests/known_bugs/test_known_full_worker.py`.
