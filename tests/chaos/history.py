"""A history is a file of JSON lines. Each event has a `type`, and `start` and `end` in seconds.

dataset   `name`, and `digests`: the SHA-256 of its stable sort by each key
command   a client's `command`, `arguments`, `exit_status` and `reply`; for a job, also its
          `output`, `dataset`, `key` and `scenario`
read      what a reader saw in `output`: `manifest`, `digest` of the ranges, and `problems`
input_states  for an `output` whose input changed: its `recorded_names`, and the input's `states`,
          each with its `files` by name, the `start` and `end` between which it may have been
          visible, and the `digest` of the stable sort of the recorded files, if any;
          and the `failure_count` of the submissions after the input's repair
fault     `kind` and `target`; a `state_rollback` lasts from the backup to its restoration
memory    a worker's `peak_bytes` and `budget_bytes`
leftover  `paths` that cleanup should have deleted
crash     an unexpected exit of a process, with a `message`
hang      an operation that did not end after the faults stopped, with a `message`
"""

import json
import threading
import time


class History:
    """Appends events to `file`. Thread-safe. Times are values of time.monotonic()."""

    def __init__(self, file):
        self._file = file
        self._lock = threading.Lock()

    def record_event(self, event_type, start=None, **fields):
        with self._lock:
            end = time.monotonic()
            event = {"type": event_type, "start": start or end, "end": end,
                     "unix_time": time.time(), **fields}
            print(json.dumps(event), file=self._file, flush=True)
        return event


def read_history(path):
    with open(path) as file:
        return [json.loads(line) for line in file]
