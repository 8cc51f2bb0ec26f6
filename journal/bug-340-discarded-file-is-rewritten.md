# Bug 340: a file that an expiry gave up is ignored after it is rewritten

State: fixed

## Symptom

A partition expired before it was sorted. New content at one of its URLs gave exit status 0 and no entry, whereas a new name was pending as `expired`.

## Cause and fix

The table of the discarded files had only their URLs. It now has their versions too. An expiry reads no file, so one that is merely touched is pending as well.

## Tests

`test_partition_that_expires_unsorted_gives_up_only_its_present_files`.
