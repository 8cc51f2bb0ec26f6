"""Open bugs of `read` and of the Python reader."""

import shutil

import pytest

from support.known_bug import expect_bug, mark_known_bug
from support.outputs import get_output_url, publish_records
from support.records import make_records
from support.s3_proxy import insert_s3_proxy

on_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)


@mark_known_bug(143)
def test_shards_of_plain_url_do_not_mix_two_outputs(cluster):
    records = make_records(1000)
    url = get_output_url(publish_records(cluster, records))
    first_shard = cluster.run_command("read", url, "--shard", "0/2").stdout
    shutil.rmtree(url)
    cluster.storage.write_file("input/new.dat", b"Z" * 100 * 500)
    publish_records(cluster, records)
    result = cluster.run_command("read", url, "--shard", "1/2", expected_status=None)
    content = first_shard + result.stdout
    with expect_bug():
        assert result.returncode != 0 or all(record.tobytes() in content for record in records)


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
