"""Open bugs in the readers' warnings about files and outputs that a read lacks."""

import itertools

import pytest

from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug
from support.outputs import get_output_url, publish_records
from support.process import wait_until
from support.reader_warnings import list_warnings
from support.records import create_job, make_records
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


def merge_outputs(tree, inputs, output):
    tree.submit(tree.create_job(inputs, output), expected_status=0)


@mark_known_bug(17)
def test_exclusion_glob_does_not_refuse_the_repeat_of_an_accepted_job(cluster, storage):
    cluster.start_coordinator()
    publish_records(cluster, make_records(50), output="sorted/01")
    second = create_job(storage, make_records(50, seed=3), "--exclude-sorted",
                        storage.get_url("sorted/0*"), directory="scans/02", output="sorted/02")
    job_id = cluster.submit_job(second)
    cluster.submit_job(create_job(storage, make_records(50, seed=5), directory="scans/03",
                                  output="sorted/03"))
    wait_until(lambda: cluster.run_command("read", storage.get_url("sorted/*")).stderr.count(
        "is left out") == 2, "a read names both unfinished nights")
    reply = cluster.run_client("submit", *second.get_options(), "--detach", expected_status=None)
    with expect_bug():
        assert reply.get("job_id") == job_id


@mark_known_bug(18)
def test_two_months_do_not_report_a_late_file_that_the_second_holds(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("inbox/a.dat")
    tree.sort(["inbox"], "03-31", ["inbox/a.dat"])
    tree.write_files("inbox/b.dat")
    tree.sort(["inbox"], "04-01", ["inbox/b.dat"], ("--exclude-sorted", tree.get_url("03-31")))
    merge_outputs(tree, ["03-31"], "march")
    merge_outputs(tree, ["04-01"], "april")
    warnings = list_warnings(cluster, tree.get_url("march"), tree.get_url("april"))
    with expect_bug():
        assert warnings == []


@mark_known_bug(18)
def test_merge_of_a_month_recognizes_the_late_output_of_a_night(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("scans/a.dat")
    tree.sort(["scans"], "night", ["scans/a.dat"])
    tree.write_files("scans/b.dat")
    merge_outputs(tree, ["night"], "month")
    merge_outputs(tree, ["month"], "quarter")
    tree.sort(["scans"], "night-late-1", ["scans/b.dat"],
              ("--exclude-sorted", tree.get_url("night")))
    warnings = list_warnings(cluster, tree.get_url("quarter"), tree.get_url("night-late-1"))
    with expect_bug():
        assert warnings == []


@mark_known_bug(110)
def test_month_does_not_report_an_upload_that_completed_as_a_copy(cluster, storage):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("scans/a.dat", "scans/b.dat.part")
    tree.sort(["scans"], "night", ["scans/a.dat"], ("--max-bad-files", 1))
    storage.delete_file("scans/b.dat.part")
    tree.write_records("scans/b.dat", tree.records["scans/a.dat"])
    merge_outputs(tree, ["night"], "month")
    warnings = list_warnings(cluster, tree.get_url("month"))
    with expect_bug():
        assert warnings == []


@mark_known_bug(171)
def test_merge_finds_a_late_file_in_an_undated_directory_without_a_source(cluster, storage):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("scans/01/a.dat")
    tree.sort(["scans/01"], "night", ["scans/01/a.dat"])
    storage.delete_directory("scans")
    tree.write_files("scans/01/late.dat")
    merge_outputs(tree, ["night"], "month")
    warnings = list_warnings(cluster, tree.get_url("month"))
    with expect_bug():
        assert any("late.dat" in line for line in warnings)
