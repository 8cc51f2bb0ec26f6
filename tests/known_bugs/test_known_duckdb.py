"""An open bug of the DuckDB recipe.

Needs RANGESORT_TEST_ARROW_PREFIX=build-tools/recipes, which tests/recipes/run.sh installs.
"""

import pytest

from support.arrow_python import run_arrow_code
from support.known_bug import expect_bug, mark_known_bug
from support.outputs import get_output_url, publish_records
from support.records import make_records

RECORD_COUNT = 6_000_000

STALLED_CONSUMER = """
import re, time, duckdb, rangesort

def get_peak_rss_bytes():
    return int(re.search(r"VmHWM:\\s+(\\d+)", open("/proc/self/status").read())[1]) * 1024

scans = rangesort.SortedOutput(URL).open_table(columns="id=0:20:bytes,rest=20:80:bytes")
duckdb.sql("SET threads=2; SET memory_limit='100MB'; SET enable_progress_bar=false")
limit_bytes = get_peak_rss_bytes() + TABLE_BYTES * 3 // 4
assert len(duckdb.execute("SELECT * FROM scans").fetchmany(1000)) == 1000
deadline = time.monotonic() + 60
while get_peak_rss_bytes() <= limit_bytes and time.monotonic() < deadline:
    time.sleep(0.1)
"""


@mark_known_bug(155)
@pytest.mark.large
def test_stalled_duckdb_query_does_not_buffer_the_whole_table(cluster):
    if run_arrow_code(cluster, "import duckdb", "True") is not True:
        pytest.skip("the Python environment in RANGESORT_TEST_ARROW_PREFIX lacks duckdb")
    job = publish_records(cluster, make_records(RECORD_COUNT), range_count=64)
    code = f"URL, TABLE_BYTES = {get_output_url(job)!r}, {job.records.size}{STALLED_CONSUMER}"
    result = run_arrow_code(cluster, code, "[get_peak_rss_bytes(), limit_bytes]")
    assert isinstance(result, list), result
    peak_bytes, limit_bytes = result
    with expect_bug():
        assert peak_bytes <= limit_bytes
