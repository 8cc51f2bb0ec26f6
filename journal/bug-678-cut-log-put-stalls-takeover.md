# Bug 678: cut log PUT stalls takeover

State: open

Class: hang

Cause: Coordinator's state log

Known issue: On MinIO, a log PUT that meets a lost host stalls the cluster for 20 to 30 s. MinIO keeps the lock of a cut-off request for 30 s, and that of a lost host for up to 2 minutes. On a log segment that delays the takeover, and on a staged file the return of `submit`; clients with a shorter timeout give up.

A model tester that reviewed the journal, the manual and the developers' notes of release 2.0 listed it. It is what release 2.0 left of [bug 172](bug-172-incomplete-put-delays-takeover.md).

## A shorter timeout in the store

A log PUT that only meets a lost host waits 20 to 30 s. With `MINIO_CONN_USER_TIMEOUT=3s`, as in the runs below, it waits 3 to 4 s. That is no safe default: see [lost-store-server](lost-store-server.md).

## What remains

The leader's host was cut off with its server and its worker during the reduces, on eight hosts in namespaces. In two of four runs the standby led after 112 and 114 s, when the lock on the segment had expired. In the other two it led after 6 and 14 s, and `submit` returned at 78 and 84 s. In the one that was traced, it had waited its full 60 s for the DELETE of a range that the lost worker was writing.

| Option | Why not |
|---|---|
| The standby uses another key | While the lock is held, a PUT that will complete and be confirmed looks the same as one that never will. Only the shared key orders them. |
| Segments named by epoch, each followed by a check for a higher epoch | It needs no lock, but is a new format, which would not fence a coordinator of 2.0. Not built. |
| The leader uses another host's server | The loss of that host then holds the lock. |
| MinIO's forced unlock | It needs an administrator's credentials, and the holder may still be writing. |
| `submit` waits less for the cleanup | A cleanup is retried after 30 s, and time alone does not tell a lock from a slow store. Left to try: leave the files of silent workers to the delayed cleanup. |

A `--state` outside the cluster's hosts avoids the first delay.

## Tests

- `test_incomplete_put_of_a_paused_leader_does_not_delay_the_takeover` in `tests/known_bugs/test_known_takeover.py`
