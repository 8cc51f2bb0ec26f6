"""--exclude-sorted skips a file only by a digest of its present version, and takes it for new only
after it has been compared with every source."""

import json
import os
import shutil

import numpy as np
import pytest

import rangesort
from support.checker import check_output, read_manifest
from support.inputs import InputTree, convert_input_list_to_release_1_0, read_input_list
from support.records import make_records

MODIFICATION_TIME = 1_700_000_000


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


def exclude_output(tree, output):
    return ["--exclude-sorted", tree.get_url(output)]


def start_until_reduce(cluster, job):
    """Returns the job's id, and the gate that blocks its reduces."""
    gate = cluster.create_gate()
    cluster.start(1, faults=gate.make_rule("reduce.start"))
    job_id = cluster.submit_job(job)
    cluster.workers[0].wait_for_fault("reduce.start")
    return job_id, gate


def correct_in_place(path):
    attributes = path.stat()
    with path.open("r+b") as file:
        file.seek(3000)  # After the head.
        file.write(b"correction")
    os.utime(path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))


def test_digest_of_a_replaced_version_does_not_skip_the_file(tree):
    """The three files share a split, whose second map fails because of g.dat.gz."""
    tree.write_files("first/f.dat", "in/e.dat")
    tree.write_files("in/g.dat.gz", record_count=1000)  # A listing checks the first 64 KiB.
    tree.write_records("in/f.dat", tree.records["first/f.dat"])
    prepared = tree.submit(tree.create_job(["in"], options=["--prepare"]), expected_status=0)
    assert json.loads(prepared.stdout)["maps"]["total"] == 1
    tree.sort(["first"], "day", ["first/f.dat"])
    tree.write_files("in/f.dat")
    content = bytearray(tree.storage.read_file("in/g.dat.gz"))
    content[-8] ^= 1  # The CRC, which no listing reads.
    tree.storage.write_file("in/g.dat.gz", bytes(content))
    job = tree.create_job(["in"], paths=["in/e.dat", "in/f.dat"],
                          options=[*exclude_output(tree, "day"), "--max-bad-files", 1])
    status = json.loads(tree.submit(job, expected_status=0).stdout)
    assert [file["url"] for file in status["omitted_files"]] == [tree.get_url("in/g.dat.gz")]
    assert read_input_list(job)["skipped_files"] == []
    check_output(job, is_cleaned_up=False)


@pytest.mark.all_storages
@pytest.mark.parametrize("copy_path", ["in/a.dat.bak", "in/a.dat~", "in/a.1.dat"])
def test_backup_does_not_hide_a_corrected_file(tree, copy_path):
    tree.write_files("in/a.dat")
    tree.sort(["in"], "day", ["in/a.dat"])
    tree.move_file("in/a.dat", copy_path)
    tree.write_files("in/a.dat")
    options = exclude_output(tree, "day")
    tree.check_refusal(["in"], f"{tree.get_url('in/a.dat')}: has changed", options=options)

    tree.move_file("in/a.dat", "in/new.dat")
    job = tree.sort(["in"], "day-late-1", ["in/new.dat"], options)
    assert read_manifest(job)["removed_sources"] == []


@pytest.mark.parametrize("path", ["in/a.dat", "in/resent.dat"], ids=["source", "duplicate"])
def test_skipped_duplicate_does_not_hide_a_corrected_file(tree, path):
    tree.write_files("in/a.dat")
    tree.write_records("in/resent.dat", tree.records["in/a.dat"])
    options = ["--duplicate-files", "skip"]
    tree.sort(["in"], "day", ["in/a.dat"], options)
    tree.sort(["day"], "month", ["in/a.dat"])
    tree.check_refusal(["in"], "has no records that", options=exclude_output(tree, "month"))
    tree.write_files(path)
    for output in ("day", "month"):
        tree.check_refusal(["in"], f"{tree.get_url(path)}: has changed",
                           options=[*options, *exclude_output(tree, output)])

    tree.move_file(path, "in/new.dat")
    tree.sort(["in"], "day-late-1", ["in/new.dat"], exclude_output(tree, "day"))


def test_rotated_log_is_sorted_on_request(tree):
    tree.write_files("in/log.dat")
    tree.sort(["in"], "day", ["in/log.dat"])
    tree.move_file("in/log.dat", "in/log.1.dat")
    tree.write_files("in/log.dat", "in/other.dat")
    options = exclude_output(tree, "day")
    tree.sort(["in"], "day-late-1", ["in/log.dat", "in/other.dat"],
              [*options, "--duplicate-files", "keep"])
    tree.check_refusal(["in"], "has no records that", options=options)


@pytest.mark.parametrize("path", ["in/a.dat", "in/renamed.dat"])
def test_correction_with_equal_inode_size_and_modification_time_is_refused(tree, path):
    tree.write_files("in/a.dat")
    tree.sort(["in"], "day", ["in/a.dat"])
    options = exclude_output(tree, "day")
    file_path = (tree.storage.root / "in/a.dat").rename(tree.storage.root / path)
    file_path.chmod(0o640)
    tree.check_refusal(["in"], "has no records that", options=options)

    correct_in_place(file_path)
    tree.check_refusal(["in"], f"{tree.get_url(path)}: has changed", options=options)


def test_late_output_that_cannot_be_inspected_is_refused(tree):
    tree.write_files("in/a.dat")
    tree.sort(["in"], "day", ["in/a.dat"])
    options = exclude_output(tree, "day")
    tree.write_files("in/b.dat")
    tree.sort(["in"], "mount/day-late-1", ["in/b.dat"], options)
    tree.create_link("day-late-1", "mount/day-late-1")
    tree.storage.write_file("day-late-1.log", b"no output")
    tree.write_files("in/c.dat")
    mount_path = tree.storage.root / "mount"
    absent_path = mount_path.rename(tree.storage.root / "absent")
    tree.check_refusal(["in"], f"output={tree.get_url('day-late-1')}, which cannot be read",
                       options=options)

    absent_path.rename(mount_path)
    tree.sort(["in"], "day-late-2", ["in/c.dat"], options)


def sort_with_release_1_0(tree):
    """Both files have one size and one modification time."""
    paths = ["in/a.dat", "in/b.dat"]
    tree.write_files(*paths)
    for path in paths:
        os.utime(tree.storage.root / path, (MODIFICATION_TIME, MODIFICATION_TIME))
    convert_input_list_to_release_1_0(tree.sort(["in"], "day", paths))


@pytest.mark.parametrize("copy_file", [shutil.copy2, shutil.copy])
def test_copied_input_of_release_1_0_is_compared_with_the_originals(tree, copy_file):
    sort_with_release_1_0(tree)
    shutil.copytree(tree.storage.root / "in", tree.storage.root / "new", copy_function=copy_file)
    tree.write_files("new/c.dat")
    os.utime(tree.storage.root / "new/c.dat", (MODIFICATION_TIME, MODIFICATION_TIME))
    options = exclude_output(tree, "day")
    tree.sort(["new"], "day-late-1", ["new/c.dat"], options)

    records = tree.records["in/a.dat"].copy()
    records[30, 50] ^= 1
    tree.write_records("new/a.dat", records)
    tree.check_refusal(["new"], f"{tree.get_url('new/a.dat')}: has changed", options=options)


def test_moved_input_of_release_1_0_with_other_times_is_refused(tree):
    sort_with_release_1_0(tree)
    shutil.copytree(tree.storage.root / "in", tree.storage.root / "new", copy_function=shutil.copy)
    tree.storage.delete_directory("in")
    options = exclude_output(tree, "day")
    tree.check_refusal(["new"], f"{tree.get_url('new/a.dat')}: may have changed", options=options,
                       output="day-late-1")

    tree.write_files("next/a.dat")
    tree.sort(["next"], "next-day", ["next/a.dat"], options)


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_file_with_the_inode_and_time_of_a_sealed_file_is_late_unless_it_is_equal(cluster,
                                                                                  is_rewritten):
    """A rename and a rewrite give what a new file with a reused inode has, on any file system."""
    tree = InputTree(cluster)
    tree.write_files("in/a.dat", "in/b.dat")
    job = tree.create_job(["in"], paths=["in/a.dat", "in/b.dat"])
    job_id, gate = start_until_reduce(cluster, job)
    path = (tree.storage.root / "in/a.dat").rename(tree.storage.root / "in/c.dat")
    if is_rewritten:
        correct_in_place(path)
    gate.open()
    assert cluster.wait_for_job(job_id)["late_files"] == ([str(path)] if is_rewritten else [])
    check_output(job)


def test_late_file_beside_unknown_sources_gives_a_warning(tree):
    tree.write_files("in/a.dat", "other/b.dat")
    tree.sort(["in"], "day", ["in/a.dat"])
    other = tree.sort(["other"], "partial", ["other/b.dat"], ["--ranges", 2])
    inputs = ["day", f"partial/{read_manifest(other)['ranges'][0]['path']}"]

    def merge_outputs(output):
        return json.loads(tree.submit(tree.create_job(inputs, output), expected_status=0).stdout)

    assert merge_outputs("complete")["input_warning"] is None
    tree.write_files("in/late.dat")
    status = merge_outputs("incomplete")
    assert status["late_files"] == []
    assert tree.get_url("in/late.dat") in (status["input_warning"] or "")


@pytest.mark.parametrize("policy", ["refuse", "skip"])
def test_copy_of_a_range_file_is_a_duplicate(tree, policy):
    tree.write_files("in/a.dat", "in/late.dat")
    day = tree.sort(["in/a.dat"], "day", ["in/a.dat"], ["--ranges", 2])
    range_path = f"day/{read_manifest(day)['ranges'][0]['path']}"
    tree.storage.write_file("copy.dat", tree.storage.read_file(range_path))
    inputs = ["day", "copy.dat", "in/late.dat"]
    if policy == "refuse":
        tree.check_duplicate(inputs, "copy.dat", range_path)
    else:
        tree.sort(inputs, "merged", ["in/a.dat", "in/late.dat"], ["--duplicate-files", "skip"])
        tree.cluster.run_command("verify", tree.get_url("merged"), "--input",
                                 *map(tree.get_url, inputs))


def test_excluded_outputs_do_not_share_the_limit_of_one_input_list(tree):
    """The sources take about 4 MB of the limit for each output, and 420 MB together."""
    directory = "/".join(["in", *["d" * 199] * 19])
    paths = [f"{directory}/{index:04}.dat" for index in range(1000)]
    tree.write_files(*paths, record_count=1)
    tree.sort(["in"], "sorted/0", paths)
    outputs_path = tree.storage.root / "sorted"
    for index in range(1, 103):
        shutil.copytree(outputs_path / "0", outputs_path / str(index), copy_function=os.link)
    tree.write_files("next/a.dat")
    tree.submit(tree.create_job(["next"], options=[*exclude_output(tree, "sorted/*"), "--dry-run"]),
                expected_status=0)
    tree.check_refusal(["sorted"], "exceeds the limit")


@pytest.mark.parametrize("replacement", ["empty", "copy"])
def test_sealed_file_that_is_replaced_by_a_skipped_one_is_changed(cluster, replacement):
    tree = InputTree(cluster)
    tree.write_files("first/a.dat", "in/b.dat", "in/c.dat")
    cluster.run_command("sort", "--workers", 1, *tree.create_job(["first"], "day").get_options())
    job = tree.create_job(["in"], paths=["in/b.dat", "in/c.dat"],
                          options=exclude_output(tree, "day"))
    job_id, gate = start_until_reduce(cluster, job)
    records = tree.records["first/a.dat"]
    tree.write_records("in/c.dat", records[:0] if replacement == "empty" else records)
    gate.open()
    status = cluster.wait_for_job(job_id)
    assert (status["changed_files"], status["late_files"]) == ([tree.get_url("in/c.dat")], [])
    check_output(job)


def test_grown_copy_that_starts_with_filler_is_a_duplicate(tree):
    filler = np.repeat(make_records(1, seed=1001), 20, axis=0)
    tree.write_files("in/a.dat", "in/b.dat", "added", record_count=100)
    for path in ("in/a.dat", "in/b.dat"):
        tree.write_records(path, np.vstack([filler, tree.records[path]]))
    tree.sort(["in/a.dat"], "day", ["in/a.dat"])
    options = exclude_output(tree, "day")
    tree.sort(["in"], "day-late-1", ["in/b.dat"], options)

    tree.write_records("in/c.dat", np.vstack([tree.records["in/a.dat"], tree.records["added"]]))
    tree.check_duplicate(["in"], "in/a.dat", "in/c.dat", output="all")
    tree.check_refusal(["in"], "in/c.dat: has changed", options=options)
    tree.sort(["in/c.dat"], "grown", ["in/c.dat"])
    urls = [tree.get_url("day"), tree.get_url("grown")]
    assert "held twice" in tree.cluster.run_command("read", *urls, expected_status=2).stderr
    with pytest.raises(ValueError, match="held twice"):
        rangesort.SortedOutput(*urls)
    rangesort.SortedOutput(tree.get_url("day"), tree.get_url("day-late-1"))


@pytest.mark.parametrize("extension", ["gz", "zst"])
def test_compressed_copy_of_a_source_of_release_1_0_is_skipped(tree, extension):
    tree.write_files("in/a.dat", record_count=200)
    convert_input_list_to_release_1_0(tree.sort(["in"], "day", ["in/a.dat"]))
    tree.write_records(f"next/a.dat.{extension}", tree.records["in/a.dat"])
    tree.write_files(f"next/b.dat.{extension}", record_count=200)
    tree.sort(["next"], "next-day", [f"next/b.dat.{extension}"], exclude_output(tree, "day"))


def test_new_file_with_the_size_of_a_readable_source_of_release_1_0_is_sorted(tree):
    sort_with_release_1_0(tree)
    tree.write_files("late/c.dat")
    tree.sort(["late"], "day-late-1", ["late/c.dat"], exclude_output(tree, "day"))


@pytest.mark.parametrize("link_path", ["day-late-1", "day-late-1/_manifest.json"])
def test_late_output_whose_link_has_lost_its_target_is_refused(tree, link_path):
    tree.write_files("in/a.dat")
    tree.sort(["in"], "day", ["in/a.dat"])
    tree.write_files("in/b.dat")
    (tree.storage.root / "mount").mkdir()
    tree.create_link(link_path, link_path.replace("day-late-1", "mount"))
    options = exclude_output(tree, "day")
    tree.check_refusal(["in"], f"output={tree.get_url('day-late-1')}, which cannot be read",
                       options=options)

    (tree.storage.root / link_path).unlink()
    (tree.storage.root / "day-late-1").mkdir(exist_ok=True)
    tree.sort(["in"], "day-late-2", ["in/b.dat"], options)


def test_late_job_writes_through_a_link_to_an_empty_directory(tree):
    tree.write_files("in/a.dat")
    tree.sort(["in"], "day", ["in/a.dat"])
    tree.write_files("in/b.dat")
    (tree.storage.root / "target").mkdir()
    tree.create_link("day-late-1", "target")
    tree.submit(tree.create_job(["in"], "day-late-1", options=exclude_output(tree, "day")),
                expected_status=0)
    assert read_manifest(tree.create_job(["in"], "target"))["record_count"] == 50


@pytest.mark.all_storages
@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_copy_of_a_range_of_an_excluded_output_is_refused(tree, compression):
    tree.write_files("in/a.dat", "in/b.dat", record_count=500)
    day = tree.create_job(["in"], "day", options=["--ranges", 3, "--compression", compression])
    tree.submit(day, expected_status=0)
    entry = read_manifest(day)["ranges"][1]
    copy_path = "in/copy.dat.zst" if compression == "zstd" else "in/copy.dat"
    tree.storage.write_file(copy_path, tree.storage.read_file(f"day/{entry['path']}"))
    tree.write_files("in/late.dat", record_count=entry["record_count"])
    options = exclude_output(tree, "day")
    tree.check_refusal(["in"], f"{tree.get_url(copy_path)}: has records of", entry["path"],
                       options=options)

    tree.storage.delete_file(copy_path)
    tree.sort(["in"], "day-late-1", ["in/late.dat"], options)


def test_skipped_copy_counts_once_against_the_limit_of_the_input_list(tree):
    """The URLs of the copies take about 55% of the limit."""
    tree.write_files("in/a.dat", record_count=1)
    tree.sort(["in"], "day", ["in/a.dat"])
    directory = tree.storage.root.joinpath("next", *["d" * 199] * 19)
    directory.mkdir(parents=True)
    for index in range(54_000):
        os.link(tree.storage.root / "in/a.dat", directory / str(index))
    tree.write_files("next/late.dat")
    tree.submit(tree.create_job(["next"], options=[*exclude_output(tree, "day"), "--dry-run"]),
                expected_status=0)
