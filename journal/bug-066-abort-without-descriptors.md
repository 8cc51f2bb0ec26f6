# Bug 66: a process aborts without a free file descriptor

State: open

Known issue: A process aborts when it has no free file descriptor, which many S3 reads or idle `--http` connections can cause within the documented limits. Raise the hard open-file limit well above those, and restart the process.

Found by the model testers "datapath" (find 8) and "storage" (find 9), on 2b3457f.

## Symptom

`SIGABRT` with "random_device: device not available": in a coordinator with 64 idle HTTP connections, and in a worker with 16 threads and a limit of 256. A coordinator with that limit and 200 workers accepted no client.

## Cause

`generate_random_id` (`src/base/random_id.cc`) opens `/dev/urandom` for each id, and nothing catches its exception. The HTTP server can take all 64 reserved descriptors. `read_raw_extents` (`src/input/input_reader.cc`) reads 16 files for each slot, whatever the limit.

## Fix

Not attempted yet.

## Tests

Expected failure in `tests/known_bugs/test_known_descriptors.py`: `test_worker_names_a_run_without_opening_the_random_device`. It makes the device unopenable in the private mount namespace of a worker, and covers neither a real shortage nor the documented limits. Idle HTTP connections no longer abort a coordinator reliably, because an append now first opens another file, whose `EMFILE` is retried.
