# Bug 1: the timer skips the day on which daylight saving time starts

State: fixed

Found by the model tester "operator" (find 1), on 2b3457f.

## Symptom

At 00:30 on 2027-03-29 in Berlin, the timer and the cron entry repeated March 27. No command sorted March 28, and all exited 0.

## Cause

GNU `date -d yesterday` subtracts 24 hours, and that day has 23.

## Fix

Both use `date -d '12:00 yesterday'`. The prepare timer's `today` needs no arithmetic.

A date without 00:30 is bug 127.

## Cost

None. An installed cron entry must be edited.

## Tests

In `tests/integration/test_nightly_window.py`: `test_schedule_names_the_previous_date_around_a_clock_change` runs the unit's and the manual's command under `faketime`. Before the fix, it named the wrong date at 00:30 after the short day, and at 23:30 of the long day. The original script passes.
