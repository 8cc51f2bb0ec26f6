# Bug 66: a process aborts without a free file descriptor

State: fixed

Found by the model testers "datapath" (find 8) and "storage" (find 9), on 2b3457f.

## Symptom

`SIGABRT` with "random_device: device not available": in a coordinator with 64 idle HTTP connections, and in a worker with 16 threads and a limit of 256. A coordinator with that limit and 200 workers accepted no client.

## Cause

`generate_random_id` (`src/base/random_id.cc`) opens `/dev/urandom` for each id, and nothing catches its exception. The HTTP server can take all 64 reserved descriptors. `read_raw_extents` (`src/input/input_reader.cc`) reads 16 files for each slot, whatever the limit.

## Fix

Random numbers come from `getentropy`, which needs no descriptor. Each user of descriptors now has a share of the limit:

- `run_in_parallel` starts one thread in the whole process for every 4 descriptors above 192, which is 16 at the documented 256, and 208 at 1,024.
- A worker uses one of its `--threads` for every 16 descriptors. With the first rule alone, 80 slots held 127 descriptors without any connection to a peer, and those may take half of the limit.
- The HTTP server gets a quarter of the coordinator's reserve. The reserve stays 64 up to a limit of 1,024, so no cluster of that size loses a worker, and is a sixteenth above.

A limit too low to start gives an error instead of a failed check. The manual's "one per worker" for the coordinator could not be true; it now states the reserve.

## Cost

Nothing at the limit of the shipped units (65,536), except one `getrlimit` for each thread that is started. Low limits now cost concurrency instead of an abort. Between 1,024 and any higher limit, a coordinator accepts up to 6% fewer sessions.

## Tests

In `tests/faults/test_process_limits.py`, these fail on 2b3457f: the unopenable random device, the number of threads at a limit of 256, the idle HTTP connections (64 descriptors taken), and starts with limits of 5 and 7 to 11. `RunInParallelTest` covers the first rule; the job of 4,000 objects is marked `large`. Both original scripts pass.
