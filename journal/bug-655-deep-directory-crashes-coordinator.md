# Bug 655: deep directory crashes coordinator

State: fixed

Class: crash

Found in release 2.0 by the model tester "limits".

## Symptom

2,000 nested directories in the input end the coordinator with SIGSEGV.

## Cause

The expansion of a directory recursed without a limit.

## Fix

An input that is nested deeper than 512 levels is refused, with the directory's name.

## Cost

Input of 513 to about 1,900 levels was accepted, and is now refused.

## Tests

- `tests/reproductions/limits/bug_655_deep_directory_crashes_coordinator.py`
