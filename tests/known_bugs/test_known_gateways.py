"""An open bug: readers behind a gateway that serves only existing objects."""

import itertools

import pytest

from support.known_bug import expect_bug, mark_known_bug
from support.outputs import get_output_url, publish_records
from support.records import make_records
from support.s3_proxy import Reply, insert_s3_proxy


@mark_known_bug(113)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_gateway_that_refuses_absent_keys_invents_no_late_output(cluster, minio_server):
    url = get_output_url(publish_records(cluster, make_records(1000)))
    rule = insert_s3_proxy(cluster, minio_server).add_rule(r"list-type=|-late-", itertools.repeat(
        lambda request: request.send_reply(Reply(410, b"gone\n"))))
    result = cluster.run_command("read", url)
    assert rule.match_count > 1
    with expect_bug():
        assert "lacks the records" not in result.stderr
