"""Open bugs: valid input that is refused, or is taken for a bad file."""

import itertools
import os

import numpy as np
import pytest

from support.checker import check_output
from support.compressors import compress_gzip
from support.depot_files import DepotFiles
from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import KEY, create_job, make_records, sort_records
from support.s3_proxy import Reply, insert_s3_proxy

on_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


def check_acceptance(tree, job):
    result = tree.submit(job, expected_status=None)
    with expect_bug():
        assert result.returncode == 0, result.stderr


@mark_known_bug(101)
@on_s3
def test_object_that_is_deleted_and_sent_again_during_the_maps_is_sorted(cluster):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.seal_listing"))
    files = DepotFiles(cluster, "raw.dat", file_count=3)
    job = files.get_job()
    job_id = cluster.submit_job(job)
    records = files.delete_file(1)
    cluster.start(1)
    coordinator.wait_for_fault("coordinator.seal_listing", "block")
    wait_until(lambda: sum("MAP_TASK" in event["message"]
                           for event in cluster.list_events(job_id, "task_failed")) >= 3,
               "every map of the absent object fails")
    files.write_file(1, records)
    gate.open()
    status = cluster.wait_for_job(job_id, expected_status=None)
    with expect_bug():
        assert status["state"] == "succeeded", status["error"]
    check_output(job)


@mark_known_bug(102)
def test_expect_records_counts_without_a_skipped_raw_copy(tree):
    tree.write_files("input/a.dat", "input/b.dat")
    tree.write_records("input/copy.dat", tree.records["input/b.dat"])
    job = tree.create_job(["input"], paths=["input/a.dat", "input/b.dat"],
                          options=("--duplicate-files", "skip", "--expect-records", 100))
    check_acceptance(tree, job)
    check_output(job)


@mark_known_bug(103)
def test_named_link_keeps_its_extension(tree):
    tree.records["input/a.dat.gz"] = records = make_records(50)
    tree.storage.write_file("objects/5f3a9c", compress_gzip(records.tobytes()))
    tree.create_link("input/a.dat.gz", "objects/5f3a9c")
    job = tree.create_job(["input/a.dat.gz"], paths=["input/a.dat.gz"])
    check_acceptance(tree, job)
    check_output(job)


@mark_known_bug(104)
def test_excluded_manifest_of_another_program_does_not_refuse_its_directory(tree):
    tree.write_files("input/depot/a.dat")
    tree.storage.write_file("input/depot/_manifest.json", b'{"job_id": "17", "files": ["a.dat"]}\n')
    job = tree.create_job(["input"], paths=["input/depot/a.dat"],
                          options=("--exclude", "_manifest.json"))
    check_acceptance(tree, job)
    check_output(job)


@mark_known_bug(105)
def test_remaining_ranges_of_a_damaged_output_are_no_duplicates_of_their_source(tree):
    tree.write_records("input/a.dat", sort_records(make_records(50_000), KEY))
    tree.sort(["input"], "output", ["input/a.dat"], ("--ranges", 4))
    os.unlink(tree.storage.root / "output/part-00002.dat")
    paths = [f"output/part-{index:05}.dat" for index in (0, 1, 3)]
    for path in paths:
        tree.records[path] = np.frombuffer(tree.storage.read_file(path), np.uint8).reshape(-1, 100)
    job = tree.create_job(["output/part-*"], "rest", paths, ("--exclude", "part-00002.dat"))
    check_acceptance(tree, job)
    check_output(job)


@mark_known_bug(113)
@on_s3
def test_404_of_a_gateway_without_an_s3_error_code_is_retried(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    cluster.start_coordinator()
    job = create_job(cluster.storage, make_records(1000), file_count=1)
    job_id = cluster.submit_job(job)
    rule = proxy.add_rule(r"^GET \S*/input/", itertools.repeat(
        lambda request: request.send_reply(Reply(404, b"page not found\n")), 8))
    cluster.start(1)
    status = cluster.wait_for_job(job_id, expected_status=None)
    assert rule.match_count > 0
    with expect_bug():
        assert status["state"] == "succeeded", status["error"]
    check_output(job)
