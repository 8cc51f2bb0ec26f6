# Bug 66: a process aborts without a free file descriptor

State: open

Known issue: A process aborts when it has no free file descriptor, which idle `--http` connections or many S3 reads can cause within the documented limits. Raise the hard open-file limit well above those, and restart the process.

Found by the model testers "datapath" (find 8) and "storage" (find 9), on 2b3457f.

## Symptom

`SIGABRT` with "random_device: device not available": in a coordinator with 64 idle HTTP connections, and in a worker with 16 threads and a limit of 256. A coordinator with that limit and 200 workers accepted no client.

## Cause

`generate_random_id` (`src/base/random_id.cc`) opens `/dev/urandom` for each id, and nothing catches its exception. The HTTP server can take all 64 reserved descriptors. `read_raw_extents` (`src/input/input_reader.cc`) reads 16 files for each slot, whatever the limit.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_processes.py`: `test_coordinator_survives_idle_connections_that_take_every_descriptor`. It covers the coordinator's abort, not the worker's or the documented limits.
