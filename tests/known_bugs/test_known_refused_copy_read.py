"""An open bug: the commit's listing reports a skipped copy as late if one read of it is refused."""

import pytest

from support.checker import check_output, read_manifest
from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug
from support.s3_proxy import insert_s3_proxy, make_error_action


@mark_known_bug(212)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_refused_read_at_the_commit_makes_no_skipped_copy_late(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.late_files", 2))
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("first/a.dat", "second/b.dat")
    tree.write_records("second/copy.dat", tree.records["first/a.dat"])
    tree.sort(["first"], "night-1", ["first/a.dat"])
    options = ["--exclude-sorted", tree.get_url("night-1"), "--duplicate-files", "skip"]
    job = tree.create_job(["second"], "night-2", ["second/b.dat"], options)
    job_id = cluster.submit_job(job)
    coordinator.wait_for_fault("coordinator.late_files", "block")
    rule = proxy.add_rule(r"^GET \S*/copy\.dat\s", [make_error_action(403, "AccessDenied")])
    gate.open()
    cluster.wait_for_job(job_id)
    assert rule.match_count == 1
    check_output(job, is_cleaned_up=False)
    with expect_bug():
        assert not read_manifest(job).get("late_files")
