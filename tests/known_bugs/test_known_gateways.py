"""An open bug: readers behind a gateway that serves only objects."""

import itertools

import pytest

import rangesort
from support.known_bug import expect_bug, mark_known_bug
from support.outputs import get_output_url, publish_records
from support.reader_warnings import call_with_warnings
from support.records import make_records
from support.s3_proxy import Reply, insert_s3_proxy


@mark_known_bug(113)
@pytest.mark.usefixtures("storage_environment")
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_gateway_without_a_backend_hides_no_late_output(cluster, minio_server, monkeypatch):
    """`read` does the same, but only after its 30 s of retries."""
    urls = [get_output_url(publish_records(cluster, make_records(50, seed=2 * index),
                                           directory=f"in/{index}", output=f"sorted/01{suffix}"))
            for index, suffix in enumerate(["", "-late-1"])]
    rule = insert_s3_proxy(cluster, minio_server).add_rule(r"list-type=|-late-", itertools.repeat(
        lambda request: request.send_reply(Reply(404, b"page not found\n"))))
    monkeypatch.setenv("AWS_ENDPOINT_URL", cluster.environment["AWS_ENDPOINT_URL"])
    monkeypatch.setattr("rangesort.storage.RETRY_PERIOD_SECONDS", 0)
    _, warnings = call_with_warnings(rangesort.SortedOutput, urls[0])
    assert rule.match_count > 1
    with expect_bug():
        assert warnings != []
