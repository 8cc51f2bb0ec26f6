"""Open bugs of `read` and of the Python reader."""

import shutil
import subprocess

import pytest

from support.arrow_python import run_arrow_code
from support.cluster import BINARY
from support.known_bug import expect_bug, mark_known_bug
from support.outputs import get_output_url, publish_records
from support.records import make_records
from support.s3_proxy import insert_s3_proxy

on_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)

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


@mark_known_bug(74)
def test_child_that_is_forked_while_a_thread_reads_batches_exits(cluster):
    url = get_output_url(publish_records(cluster, make_records(1000)))
    wait_status = run_arrow_code(cluster, f"URL = {url!r}\n{FORKING_CLIENT}",
                                 "os.waitpid(process_id, 0)[1]")
    assert isinstance(wait_status, int), wait_status
    with expect_bug():
        assert wait_status == 0


@mark_known_bug(111)
def test_read_of_an_output_that_is_deleted_meanwhile_exits_with_status_1(cluster):
    url = get_output_url(publish_records(cluster, make_records(1_200_000), range_count=16))
    with subprocess.Popen([BINARY, "read", url], stdout=subprocess.PIPE,
                          env=cluster.environment) as reader:
        assert reader.stdout.read(1)
        shutil.rmtree(url)
        assert len(reader.stdout.read()) < 119_000_000
    with expect_bug():
        assert reader.returncode == 1


@mark_known_bug(113)
@on_s3
def test_truncated_reply_without_content_length_is_retried(cluster, minio_server):
    def truncate_without_length(request):
        reply = request.fetch_reply()
        request.send_response_only(reply.status)
        for name, value in {**reply.headers, "connection": "close"}.items():
            if name != "content-length":
                request.send_header(name, value)
        request.end_headers()
        request.wfile.write(reply.body[:len(reply.body) // 2])

    job = publish_records(cluster, make_records(10_000), range_count=1)
    rule = insert_s3_proxy(cluster, minio_server).add_rule(r"^GET \S*/part-\S*\.dat\s",
                                                           [truncate_without_length])
    result = cluster.run_command("read", get_output_url(job), expected_status=None)
    assert rule.match_count == 1
    with expect_bug():
        assert result.returncode == 0, result.stderr
