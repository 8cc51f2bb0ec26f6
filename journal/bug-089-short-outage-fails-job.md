# Bug 89: a short outage fails a job in a listing, or after an earlier outage

State: fixed

Found by the model testers "storage" (finds 5 and 6) and "design" (d), on 2b3457f.

## Symptom

`ENOTCONN` in the seal's listing failed the job at once. A second outage within 30 s of the first failed another job after 2 s. By reading, two brief outages 15 minutes apart failed a job whose only task was long.

## Cause

Listings bypassed the classifier of I/O errors. That had one timer for each process, which no success reset. The scheduler's timer was reset only by a finished task.

## Fix

Listings use the classifier, and so does the `stat` of an output's ancestor. Each operation, path and offset has its own timer, which its success resets. All operations of one kind share a second timer, which any success of that kind resets; without it, `test_read_errors_on_every_worker_fail_the_job` did not end, because a worker rarely repeats one read. That timer alone would not do: a damaged file would never become a permanent error while its neighbours can be read. The scheduler starts a new outage after 5 minutes without a failure.

## Cost

One mutex for each POSIX operation and listed entry, as errors already took.

## Tests

`test_job_outlasts_an_outage_in_a_listing_of_its_input` fails on 2b3457f, where the job ends during the outage. Also `IoErrorClassifierTest.OnlyTheSameOperationAdvancesOrResetsATimer` and `FailureTest.TwoBriefOutagesWithoutAFinishedTaskBetweenFailNoJob`. `storage/outage_during_seal_listing.py` and `storage/two_short_outages.py` pass.
