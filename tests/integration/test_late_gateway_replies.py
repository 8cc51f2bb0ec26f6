"""A late job omits a file only if a second read confirms that it is unreadable."""

import itertools

import pytest

from support.checker import read_manifest
from support.inputs import InputTree
from support.s3_proxy import Reply, insert_s3_proxy, make_error_action


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
@pytest.mark.parametrize("is_permanent", [False, True])
@pytest.mark.parametrize("status", [400, 501, 507])
def test_late_job_omits_a_file_only_for_a_lasting_refusal(cluster, minio_server, status,
                                                          is_permanent):
    proxy = insert_s3_proxy(cluster, minio_server)
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    tree.sort(["in"], "night", ["in/a.dat"])
    tree.write_files("in/b.dat", "in/c.dat")
    rule = proxy.add_rule(r"^GET \S*/b\.dat\s", itertools.repeat(
        make_error_action(status, "InvalidRequest"), 1000 if is_permanent else 1))
    options = ["--exclude-sorted", tree.get_url("night"), "--max-bad-files", 1]
    job = tree.create_job(["in"], "night-late-1", options=options)
    result = tree.submit(job, expected_status=0 if is_permanent else 2)
    assert rule.match_count > 0
    if is_permanent:
        assert [file["url"] for file in read_manifest(job)["omitted_files"]] == [
            tree.get_url("in/b.dat")]
    else:
        assert "b.dat" in result.stderr
        tree.sort(["in"], "night-late-1", ["in/b.dat", "in/c.dat"], options)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
@pytest.mark.parametrize("status", [400, 501, 507])
def test_late_job_omits_no_file_for_a_bare_status_of_a_gateway(cluster, minio_server, status):
    proxy = insert_s3_proxy(cluster, minio_server)
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    tree.sort(["in"], "night", ["in/a.dat"])
    tree.write_files("in/b.dat", "in/c.dat")
    rule = proxy.add_rule(r"^GET \S*/b\.dat\s",
                          [lambda request: request.send_reply(Reply(status, b""))])
    job = tree.sort(["in"], "night-late-1", ["in/b.dat", "in/c.dat"],
                    ["--exclude-sorted", tree.get_url("night"), "--max-bad-files", 1])
    assert rule.match_count == 1 and not read_manifest(job).get("omitted_files")
