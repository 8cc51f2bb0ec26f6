"""The Python reader in threads that outlive the main thread, or that a forked child lacks."""

import subprocess
import sys

import pytest

from support.arrow_python import run_arrow_code
from support.cluster import REPOSITORY
from support.outputs import get_output_url, publish_records
from support.records import KEY, make_records, sort_records

CLIENT = """
import sys, threading
import rangesort

def write_records():
    threading.main_thread().join()
    for records in rangesort.SortedOutput(sys.argv[1]).read_arrays(dtype="V100"):
        sys.stdout.buffer.write(records.tobytes())

threading.Thread(target=write_records).start()
"""

FORKING_CLIENT = """
import faulthandler, os, sys, threading
import rangesort

is_reading, has_forked = threading.Event(), threading.Event()

def block_in_conversion(frame, event, argument):
    if frame.f_code.co_name == "_copy_fields":
        is_reading.set()
        has_forked.wait()

batches = rangesort.SortedOutput(URL).read_batches()
threading.setprofile(block_in_conversion)
thread = threading.Thread(target=list, args=(batches,))
thread.start()
assert is_reading.wait(60)
if (process_id := os.fork()) == 0:
    faulthandler.dump_traceback_later(5, exit=True)
    sys.exit(0)
has_forked.set()
thread.join()
"""


@pytest.mark.all_storages
def test_thread_reads_compressed_output_after_main_thread_has_returned(cluster):
    records = make_records(40_000)
    url = get_output_url(publish_records(cluster, records, range_count=1, compression="zstd"))
    result = subprocess.run([sys.executable, "-c", CLIENT, url], capture_output=True, check=True,
                            env={**cluster.environment, "PYTHONPATH": str(REPOSITORY / "python")})
    assert result.stderr == b""
    assert result.stdout == sort_records(records, KEY).tobytes()


def test_child_that_is_forked_while_a_thread_reads_batches_exits(cluster):
    url = get_output_url(publish_records(cluster, make_records(1000)))
    wait_status = run_arrow_code(cluster, f"URL = {url!r}\n{FORKING_CLIENT}",
                                 "os.waitpid(process_id, 0)[1]")
    assert isinstance(wait_status, int), wait_status
    assert wait_status == 0
