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

If the listing finds the storage unavailable, the scheduler repeats it for 15 minutes, as it does a
task. A listing that is merely slow gets the same 15 minutes: after 10 s the commit's check returns,
and the next one waits for the same listing. Meanwhile the status has a `blocked_reason`, and the
job can be cancelled or suspended. Only a permanent error or a longer wait still gives the warning.

Rejected: a timeout from the number of listed files and excluded sources. The listing may have to
read files, as after `chmod -R`, so no count bounds it.

The first fix removed the timeout altogether. The model tester "nights" (find 2) showed that a hung
input mount then held the commit, `cancel` and urgent jobs without limit or message. Its find 6,
`ENOTCONN` in this listing, is bug 89.

An outage of the output used up the same 15 minutes (model tester "core2", find 13). The listing now
has its own timer (`OutageOfTheOutputDoesNotShortenTheWaitForTheListing`).

## Cost

An outage of the input's storage now delays a commit by up to 15 minutes instead of 10 s. While a
listing runs, the staged files are listed again every 10 s, and the job is shown as blocked. A
listing of over 15 minutes, which needs many files to be read again, still leaves the warning.

## Tests

`test_stalled_listing_only_delays_the_commit` failed with "the listing exceeded timeout_ms=10004".
`OutputCommitTest.ListingIsRepeatedAfterAnOutageOfTheInput` covers the repetition.
`DecisionRecordsAFailedListingAndKeepsTheKnownLateFiles` now lets the outage last 15 minutes. Both
original scripts pass.

The three tests of a hung or slow listing in `test_commit_listing.py` got no `blocked_reason` after
the first fix.
