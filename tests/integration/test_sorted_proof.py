"""--exclude-sorted skips a file only by a digest of its present version, and takes it for new only
after it has been compared with every source."""

import json
import os

import pytest

from support.checker import check_output, read_manifest
from support.inputs import InputTree, read_input_list


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


def exclude_output(tree, output):
    return ["--exclude-sorted", tree.get_url(output)]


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


def test_skipped_duplicate_does_not_hide_a_corrected_file(tree):
    tree.write_files("in/a.dat")
    tree.write_records("in/resent.dat", tree.records["in/a.dat"])
    options = ["--duplicate-files", "skip"]
    tree.sort(["in"], "day", ["in/a.dat"], options)
    tree.write_files("in/a.dat")
    tree.check_refusal(["in"], f"{tree.get_url('in/a.dat')}: has changed",
                       options=[*options, *exclude_output(tree, "day")])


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

    attributes = file_path.stat()
    with file_path.open("r+b") as file:
        file.seek(3000)  # After the head.
        file.write(b"correction")
    os.utime(file_path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))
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
