"""An output records its source files, so that no later job holds one twice or misses a late one."""

import json

import numpy as np
import pytest

from support.checker import compute_checksum, read_manifest
from support.inputs import InputTree, convert_input_list_to_release_1_0, read_input_list
from support.records import make_records

pytestmark = pytest.mark.all_storages
FIRST_PATHS = ["in/a.dat", "in/b.dat"]


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    created = InputTree(cluster)
    created.write_files(*FIRST_PATHS)
    created.first_job = created.sort(["in"], "sorted/first", FIRST_PATHS, ["--ranges", 2])
    return created


def exclude_outputs(tree, *outputs):
    return [part for output in outputs for part in ("--exclude-sorted", tree.get_url(output))]


def get_late_files(tree, job):
    return json.loads(tree.submit(job, expected_status=0).stdout)["late_files"]


def test_source_that_would_be_held_twice_is_refused_by_name(tree):
    tree.write_files("in/c.dat")
    tree.sort(["sorted/first", "in/c.dat"], "sorted/second", [*FIRST_PATHS, "in/c.dat"])
    tree.write_files("in/d.dat")
    message = tree.check_refusal(["sorted/second", "in/c.dat", "in/d.dat"], "held twice",
                                 tree.get_url("in/c.dat"))
    assert "in/d.dat" not in message
    urls = [tree.get_url(path) for path in FIRST_PATHS]
    tree.check_refusal(["sorted"], "held twice", *urls)
    tree.check_refusal(["sorted/first", "in"], "held twice", *urls)
    range_paths = [f"sorted/first/{entry['path']}"
                   for entry in read_manifest(tree.first_job)["ranges"]]
    tree.check_refusal([*range_paths, "in"], "held twice", *urls)
    tree.check_refusal([range_paths[0], "sorted/second"], "held twice", *urls)
    tree.storage.delete_directory("sorted/first")
    tree.check_refusal(["sorted/second", "in/a.dat"], "held twice", urls[0])


def test_source_is_identified_by_content_not_by_name(tree):
    tree.move_file("in/a.dat", "moved/a.dat")
    tree.write_records("copied/b.dat", tree.records["in/b.dat"])
    tree.check_refusal(["sorted/first", "moved"], "moved/a.dat", "held twice", "in/a.dat")
    tree.sort(["copied"], "sorted/copy", ["copied/b.dat"])
    tree.check_refusal(["sorted"], "in/b.dat", "copied/b.dat")

    tree.records["old/a.dat"], tree.records["old/b.dat"] = map(tree.records.get, FIRST_PATHS)
    tree.write_records("in/b.dat", np.vstack([tree.records["in/b.dat"], make_records(5, seed=99)]))
    tree.check_refusal(["sorted/first", "in/b.dat"], "most of its first records")
    tree.sort(["in/b.dat"], "appended", ["in/b.dat"])
    tree.check_refusal(["sorted/first", "appended"], "held twice", "in/b.dat")

    tree.write_files(*FIRST_PATHS)
    all_paths = ["old/a.dat", "old/b.dat", *FIRST_PATHS]
    tree.sort(["sorted/first", "in"], "reused", all_paths)
    tree.sort(["in"], "next", FIRST_PATHS)
    tree.sort(["sorted/first", "next"], "merged", all_paths)


def test_digest_of_a_file_spans_its_splits(tree):
    tree.write_files("large/a.dat", record_count=3)
    tree.storage.write_file("large/b.dat", b"")
    tree.write_files("large/c.dat", record_count=400_000)
    tree.write_files("large/d.dat", record_count=7)
    job = tree.sort(["large"], "output", ["large/a.dat", "large/c.dat", "large/d.dat"])
    assert json.loads(tree.last_result.stdout)["maps"]["total"] > 1
    for entry in read_input_list(job)["files"]:
        content = tree.storage.read_file(f"large/{entry['url'].rpartition('/')[2]}")
        assert int(entry["checksum"], 16) == compute_checksum(content, 100)
        assert int(entry["first_record_checksum"], 16) == compute_checksum(content[:100], 100)


def test_corrected_output_reports_late_files(tree):
    tree.write_files("in/c.dat", "in/d.dat")
    paths = [*FIRST_PATHS, "in/c.dat"]
    second = tree.sort(["sorted/first", "in/c.dat"], "sorted/second", paths)
    assert read_manifest(second)["late_files"] == [tree.get_url("in/d.dat")]
    third = tree.sort(["sorted/second", "in/d.dat"], "sorted/third", [*paths, "in/d.dat"])
    assert get_late_files(tree, third) == []
    tree.storage.delete_directory("sorted/first")
    tree.write_files("in/e.dat")
    assert get_late_files(tree, third) == [tree.get_url("in/e.dat")]
    assert get_late_files(tree, third.replace(inputs=("in",))) == [tree.get_url("in/e.dat")]
    assert "other inputs" in tree.submit(third.replace(inputs=("in/[a-c].dat",)), 2).stderr


def test_origin_that_cannot_be_listed_gives_a_warning(tree):
    if tree.storage.name == "posix":
        tree.create_link("in/depot", "absent")
    else:
        tree.write_files("in/depot/_data/0123456789abcdef/part-00000-1.dat")
    job = tree.sort(["sorted/first"], "second", FIRST_PATHS)
    for document in (read_manifest(job), json.loads(tree.submit(job, expected_status=0).stdout)):
        assert tree.get_url("in/depot") in document["input_warning"]


def test_only_late_files_are_sorted(tree):
    first = exclude_outputs(tree, "sorted/first")
    tree.check_refusal(["in"], "has no records that", options=first)
    tree.write_files("in/c.dat")
    late = tree.sort(["in"], "sorted/late-1", ["in/c.dat"], first)
    assert read_manifest(late)["late_files"] == []
    tree.write_files("in/d.dat")
    assert get_late_files(tree, late) == [tree.get_url("in/d.dat")]

    # Neither the same bytes sent again nor a new name make a file late.
    tree.write_records("in/a.dat", tree.records["in/a.dat"])
    tree.move_file("in/b.dat", "in/done/b.dat")
    both = exclude_outputs(tree, "sorted/first", "sorted/late-1")
    job = tree.sort(["in"], "sorted/late-2", ["in/d.dat"], both)
    assert read_input_list(job)["skipped_files"] == [
        {"url": tree.get_url("in/done/b.dat"), "reason": "sorted"}]
    repeated = job.replace(options=[*both, *exclude_outputs(tree, "sorted/late-2")])
    assert get_late_files(tree, repeated) == []

    merged = tree.sort(["sorted"], "merged", [*FIRST_PATHS, "in/c.dat", "in/d.dat"])
    assert read_manifest(merged)["late_files"] == []
    tree.write_files("in/e.dat")
    tree.sort(["in"], "sorted/late-3", ["in/e.dat"], exclude_outputs(tree, "merged"))
    tree.sort(["sorted"], "unmerged", ["in/e.dat"], exclude_outputs(tree, "merged"))


def test_changed_sorted_file_is_refused_by_name(tree):
    options = exclude_outputs(tree, "sorted/first")
    tree.write_files("in/c.dat")
    original = tree.records["in/a.dat"]
    corrected = original.copy()
    corrected[20, 50] ^= 1
    for records in (corrected, original[:10], original[:0], make_records(50, seed=99),
                    np.vstack([original, corrected])):
        tree.write_records("in/a.dat", records)
        tree.check_refusal(["in"], f"{tree.get_url('in/a.dat')}: has changed", options=options)
    tree.check_refusal(["in"], "--exclude-sorted", "manifest", options=exclude_outputs(tree, "in"))


def test_sources_of_a_release_1_0_output_are_followed_or_unknown(tree):
    tree.write_files("in/c.dat", "in/d.dat")
    paths = [*FIRST_PATHS, "in/c.dat"]
    second = tree.sort(["sorted/first", "in/c.dat"], "sorted/second", paths)
    for job in (tree.first_job, second):
        convert_input_list_to_release_1_0(job)
    options = exclude_outputs(tree, "sorted/second")
    tree.check_refusal(["sorted/second", "in/a.dat"], "held twice")
    tree.check_refusal(["sorted"], "held twice", "in/a.dat")
    tree.sort(["in"], "late", ["in/d.dat"], options)
    tree.move_file("in/a.dat", "in/moved.dat")
    tree.check_refusal(["sorted/second", "in/moved.dat"], "held twice")

    tree.storage.delete_directory("sorted/first")
    tree.check_refusal(["in"], "unknown", tree.get_url("sorted/first"), options=options)
    third = tree.sort(["sorted/second", "in/d.dat"], "sorted/third", [*paths, "in/d.dat"])
    assert "unknown" in tree.last_result.stderr
    assert read_input_list(third)["unknown_sources"] == [tree.get_url("sorted/first")]


def test_verify_reports_a_source_that_release_1_0_sorted_twice(tree):
    tree.write_files("in/c.dat")
    second = tree.sort(["sorted/first", "in/c.dat"], "second", [*FIRST_PATHS, "in/c.dat"])
    convert_input_list_to_release_1_0(second)
    input_list = read_input_list(second)
    [source, _] = read_input_list(tree.first_job)["files"]
    input_list["files"][-1] = {name: source[name] for name in ("url", "size_bytes", "version")}
    tree.storage.write_file(f"second/{read_manifest(second)['input_list']}",
                            json.dumps(input_list).encode())
    result = tree.cluster.run_command("verify", tree.get_url("second"), "--output-only",
                                      expected_status=1)
    assert "in/a.dat: this source file is held twice" in result.stdout.decode() + result.stderr


def test_damaged_input_list_is_refused(tree):
    path = f"sorted/first/{read_manifest(tree.first_job)['input_list']}"
    tree.storage.write_file(path, tree.storage.read_file(path).replace(b"a.dat", b"c.dat"))
    tree.check_refusal(["sorted/first"], tree.get_url(path), "list_checksum")
