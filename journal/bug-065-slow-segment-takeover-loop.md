# Bug 65: a slow log segment causes takeovers without end

State: fixed

Found by the model tester "coordinator" (find 11), on 2b3457f.

## Symptom

A first record of 12 MB at about 2 MB/s gave 14 takeovers in 80 s. Without a standby, the job succeeded.

## Cause

A leader writes no lease during a segment, and `LogDriver::watch_leader` (`src/state_log/log_driver.cc`) waits 3 s. `LogDriver::measure_write` extends that timeout only after slow writes that succeeded, which a fenced write never does.

## Fix

A leader that is fenced during a write adds three times that write's duration to its own takeover timeout. Its successor can then write the same records. The extension is at most 1 s for each 64 KiB of the records, so a leader that was only paused during a small write takes over as quickly as before.

The model tester "state2" (find 5) found that the extension lasted until that process led again, so one stalled write delayed a much later takeover by 44 s. It now ends when the standby reads a segment of at least half that size. If the client never sends the job again, it ends 15 minutes after its own duration. A short timer alone could expire while the successor still lists the input.

Rejected: leases beside the segment, which would keep a leader whose write hangs, and segments in parts, which need a new format version.

## Cost

A slow segment still causes one takeover for each standby. Until the extension ends, that standby's next takeover is later by it. No request, and no format change.

## Tests

`test_segment_that_takes_longer_than_the_takeover_timeout_is_written` fails on e733443. `coordinator/large_record_takeover_loop.py` and its sshfs variant pass. `LogDriverTest.ExtensionOfAFencedWriteEndsOnceTheSuccessorHasWrittenItsRecords` covers the end of the extension, and the script of find 5 passes.
