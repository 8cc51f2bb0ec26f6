"""Open bugs in the readers' warnings about files and outputs that a read lacks."""

import itertools

import pytest

from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug
from support.outputs import get_output_url, publish_records
from support.reader_warnings import list_warnings
from support.records import make_records
from support.s3_proxy import Reply, insert_s3_proxy

pytestmark = pytest.mark.usefixtures("storage_environment")


@mark_known_bug(141)
def test_reused_url_in_a_night_that_excludes_the_first_does_not_hide_a_warning(cluster, storage):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("inbox/a1.dat")
    storage.write_file("inbox/b.dat", b"bad")
    tree.sort(["inbox"], "01", ["inbox/a1.dat"], ("--max-bad-files", 1))
    assert "inbox/b.dat" in list_warnings(cluster, tree.get_url("01"))[0]
    storage.delete_directory("inbox")
    files = ["inbox/a2.dat", "inbox/b.dat"]
    tree.write_files(*files)
    tree.sort(["inbox"], "02", files, ("--exclude-sorted", tree.get_url("01")))
    warnings = list_warnings(cluster, tree.get_url("01"), tree.get_url("02"))
    with expect_bug():
        assert any("omitted_files" in line for line in warnings)


@mark_known_bug(45)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_read_succeeds_behind_a_gateway_that_answers_listings_with_html(cluster, minio_server):
    url = get_output_url(publish_records(cluster, make_records(50), output="sorted/01"))
    proxy = insert_s3_proxy(cluster, minio_server)
    rule = proxy.add_rule("list-type=2", itertools.repeat(
        lambda request: request.send_reply(Reply(200, b"<html>index</html>"))))
    result = cluster.run_command("read", url, expected_status=None)
    assert rule.match_count > 0
    with expect_bug():
        assert result.returncode == 0
