# Bug 84: a slow or stalled last listing leaves a permanent `input_warning`

State: fixed

Found by the model tester "design" (D2), and known before as K25; on 2b3457f.

## Symptom

The manifest of a complete output said "late files are unknown", so the nightly command exited 4
and every later `read` warned. One request that stalled for 12 s was enough. The late job of a night
with 50,000 objects on S3 needed no fault at all.

## Cause

The commit gave its listing one attempt of 10 s, plus 1 ms for each file that the job reads. A late
job reads one file but lists the whole night, and the S3 client repeats a request only after 15 s.

## Fix

The listing has no timeout of its own, like the seal's, which does the same work. If it finds the
storage unavailable, the scheduler repeats it for 15 minutes, as it does a task, and the status has
a `blocked_reason`. Only a permanent error or a longer outage still gives the warning.

Rejected: a timeout from the number of listed files and excluded sources. The listing may have to
read files, as after `chmod -R`, so no count bounds it.

## Cost

An outage of the input's storage now delays a commit by up to 15 minutes instead of 10 s. A call
that never returns, as on a hard NFS mount, holds the commit until the mount is back, as it holds
every earlier phase. Nothing changes without a fault.

## Tests

`test_stalled_listing_only_delays_the_commit` failed with "the listing exceeded timeout_ms=10004".
`OutputCommitTest.ListingIsRepeatedAfterAnOutageOfTheInput` covers the repetition.
`DecisionRecordsAFailedListingAndKeepsTheKnownLateFiles` now lets the outage last 15 minutes. Both
original scripts pass.
