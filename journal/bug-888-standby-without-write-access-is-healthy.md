# Bug 888: standby without write access is healthy

State: open

Class: broken promise

Cause: Alerts

Known issue: A standby that can read the state but not write it answers `/healthz` with 200, and fails only at its takeover.

It is the remainder of [bug 808](bug-808-standby-that-cannot-take-over-is-healthy.md), as a model reviewer found.

## Symptom

A standby whose state directory is mounted read-only is healthy and logs no warning. When the leader is killed, it exits with 1 and `EROFS`.

## Why it is open

A standby only reads the log. It would need a periodic write of a probe. No fix was attempted.

## Tests

The expected failure is `tests/reproductions/late-fixes/bug_888_standby_without_write_access_is_healthy.py`.
