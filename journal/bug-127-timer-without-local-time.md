# Bug 127: the timer has no event on a date without 00:30

State: fixed

Found by the model tester "operations" (find 12), on 2b3457f.

## Symptom

In Santiago, Beirut and Cairo, one night a year got no command.

## Cause

systemd skips a calendar event whose local time does not exist.

## Fix

The timer pulls in a second one for 01:30, whose service starts the nightly service if that date has no 00:30.

A second `OnCalendar` in the same timer was rejected. It would repeat and verify every night, and a condition against that would also suppress a catch-up after a boot. A later time would shorten every site's window.

## Cost

Two more units.

## Tests

`test_timers_start_the_service_once_on_each_date` in `tests/integration/test_nightly_window.py` evaluates the units with `systemd-analyze calendar` and `faketime`. Before the fix, Cairo's date had no start. No test runs the units under systemd. The original script still fails, because it reads only the first timer's `OnCalendar`.
