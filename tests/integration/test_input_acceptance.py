"""Valid input that resembles refused input or a bad file."""

import os

import numpy as np
import pytest

from support.checker import check_output
from support.compressors import compress_gzip
from support.depot_files import DepotFiles
from support.inputs import InputTree
from support.process import wait_until
from support.records import KEY, make_records, sort_records

on_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


@on_s3
@pytest.mark.parametrize("max_bad_file_count", [0, 1])
def test_object_that_is_deleted_and_sent_again_during_the_maps_is_sorted(cluster,
                                                                         max_bad_file_count):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.seal_listing"))
    files = DepotFiles(cluster, "raw.dat", file_count=3)
    job = files.get_job()
    job.options = (*job.options, "--max-bad-files", max_bad_file_count)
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
    assert status["state"] == "succeeded", status["error"]
    check_output(job)


def test_expect_records_counts_without_a_skipped_raw_copy(tree):
    tree.write_files("input/a.dat", "input/b.dat")
    tree.write_records("input/copy.dat", tree.records["input/b.dat"])
    job = tree.create_job(["input"], paths=["input/a.dat", "input/b.dat"],
                          options=("--duplicate-files", "skip", "--expect-records", 100))
    tree.cluster.run_client("submit", *job.get_options(), "--dry-run")
    tree.submit(job, expected_status=0)
    check_output(job)


def test_expect_records_refuses_other_counts_although_copies_are_skipped(tree):
    tree.write_files("input/a.dat", "input/b.dat")
    tree.write_records("input/copy.dat", tree.records["input/b.dat"])
    for count in (99, 150, 151):
        job = tree.create_job(["input"], f"output-{count}",
                              options=("--duplicate-files", "skip", "--expect-records", count))
        result = tree.submit(job, expected_status=None)
        assert result.returncode != 0
        assert f"differs from --expect-records={count}" in str(result.stderr)


def test_named_link_to_a_compressed_name_is_resolved(tree):
    tree.records["input/a.dat.gz"] = records = make_records(50)
    tree.storage.write_file("input/a.dat.gz", compress_gzip(records.tobytes()))
    tree.create_link("latest", "input/a.dat.gz")
    tree.sort(["latest"], "output", ["input/a.dat.gz"])


def test_named_link_keeps_its_extension(tree):
    tree.records["input/a.dat.gz"] = records = make_records(50)
    tree.storage.write_file("objects/5f3a9c", compress_gzip(records.tobytes()))
    tree.create_link("input/a.dat.gz", "objects/5f3a9c")
    job = tree.create_job(["input/a.dat.gz"], paths=["input/a.dat.gz"])
    tree.submit(job, expected_status=0)
    check_output(job)


@pytest.mark.parametrize("url", ["input", "input/depot/part-*"])
def test_excluded_manifest_of_another_program_does_not_refuse_its_directory(tree, url):
    path = "input/depot/part-00000.dat"
    tree.write_files(path)
    tree.storage.write_file("input/depot/_manifest.json", b'{"job_id": "17", "files": ["a.dat"]}\n')
    tree.sort([url], "output", [path], ("--exclude", "_manifest.json"))
    tree.check_refusal([url], "pass --exclude _manifest.json", options=("--exclude", "*.json"))


def test_excluded_manifest_does_not_hide_a_damaged_output(tree):
    tree.write_files("input/a.dat")
    tree.sort(["input"], "output", ["input/a.dat"])
    os.unlink(tree.storage.root / "output/_manifest.json")
    tree.storage.write_file("output/_manifest.json", b'{"job_id": "17"}')
    tree.check_refusal(["output"], "is an output without its manifest",
                       options=("--exclude", "_manifest.json"))


def test_remaining_ranges_of_a_damaged_output_are_no_duplicates_of_their_source(tree):
    tree.write_records("input/a.dat", sort_records(make_records(50_000), KEY))
    tree.sort(["input"], "output", ["input/a.dat"], ("--ranges", 4))
    os.unlink(tree.storage.root / "output/part-00002.dat")
    paths = [f"output/part-{index:05}.dat" for index in (0, 1, 3)]
    for path in paths:
        tree.records[path] = np.frombuffer(tree.storage.read_file(path), np.uint8).reshape(-1, 100)
    job = tree.create_job(["output/part-*"], "rest", paths, ("--exclude", "part-00002.dat"))
    tree.submit(job, expected_status=0)
    check_output(job)
    tree.check_refusal(["output/part-*", "input"], "input/a.dat",
                       options=("--exclude", "part-00002.dat"))
