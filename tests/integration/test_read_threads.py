"""The Python reader in threads that outlive the main thread."""

import subprocess
import sys

import pytest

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


@pytest.mark.all_storages
def test_thread_reads_compressed_output_after_main_thread_has_returned(cluster):
    records = make_records(40_000)
    url = get_output_url(publish_records(cluster, records, range_count=1, compression="zstd"))
    result = subprocess.run([sys.executable, "-c", CLIENT, url], capture_output=True, check=True,
                            env={**cluster.environment, "PYTHONPATH": str(REPOSITORY / "python")})
    assert result.stderr == b""
    assert result.stdout == sort_records(records, KEY).tobytes()
