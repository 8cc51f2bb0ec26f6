# Bug 186: a worker without scratch repeats maps that cannot succeed

State: fixed

Found by the model that repaired the scratch fixes, as a rare failure of a fault test, on a240cc2. Release 1.2 has it too.

## Symptom

`test_job_waits_for_restarting_holders_while_the_other_worker_is_full` failed once under load, with 34 MB repeated against a bound of 31.5 MB. If the holders returned 1 s apart, it failed every time, also on 2b3457f.

## Cause

While both holders were away, the full worker got two maps at a time, and each failed three times before the shortage was reported: 18 MB of the input's 24 MB. It then went on for as long as the shortage lasted. The holder that returned first reran the other's maps.

## Fix

A worker that reports less scratch than a run gets one map at a time (`MapStage::must_wait_for_scratch`). Once a map has failed everywhere, it gets none until it reports more space, or 30 s have passed. The tries after that fail the job, or continue it. While a worker that has just left may return, one failure on each full worker starts that wait.

The first fix, e6e91da, allowed four failures. If one holder had six of the eight runs, that again gave 34 MB, once in CI. In 120 runs under load, the most is now 25 MB.

Rejected: making the first failure final in general. Two maps can fail each other for space that suffices for one, and `sort` fails at once on a final failure. Also rejected: giving no map to a worker that reports less than a run, since runs may compress.

## Cost

If a worker that cannot run the maps joins during a shortage, the job can fail up to 30 s later than before. A disk that reports free space but refuses writes, as under a quota, is still tried every 3.2 s.

## Tests

The fault test has the bounds of 2b3457f, and runs with the holders returning together and in both orders. With the smaller holder first, it repeated 34 MB before the fix. For a while it paused the coordinator until both had started, which the model tester "review2" found weaker.

`FullWorkerTest` in `src/scheduler/capacity_test.cc` covers the wait, the last try, and new space.
