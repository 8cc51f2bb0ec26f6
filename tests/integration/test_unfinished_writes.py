"""Input that is preallocated or mapped by its writer, and the complete files that resemble it."""

import json
import os
import subprocess
import tempfile

import numpy as np
import pytest

from support.checker import check_no_output, check_output
from support.checksum_files import write_checksum_file
from support.fuse_mounts import mount_storage
from support.inputs import InputTree
from support.namespace import Namespace
from support.open_writers import rewrite_between_maps, store_through_mapping
from support.records import Job, make_records

RECORD_COUNT = 20_480  # A quarter of the file is whole pages.
QUARTER_BYTES = RECORD_COUNT * 25


@pytest.fixture
def path(cluster):
    """The file input/a.dat, which does not exist yet."""
    (cluster.storage.root / "input").mkdir(parents=True)
    file_system = subprocess.check_output(["stat", "-fc%T", cluster.storage.root], text=True)
    if file_system.strip() not in ("ext2/ext3", "xfs", "btrfs"):
        pytest.skip("needs a file system with writeback and unwritten extents")
    return cluster.storage.root / "input/a.dat"


def write_quarters(tree, path, indexes, reserved_bytes=4 * QUARTER_BYTES):
    """Writes only these quarters of the file. Returns the content of the complete file."""
    records = make_records(RECORD_COUNT).copy()
    content = records.tobytes()
    with open(path, "wb") as file:
        if reserved_bytes > 0:
            subprocess.run(["fallocate", "--keep-size", "-l", str(reserved_bytes), path],
                           check=True)
        file.truncate(len(content))
        for index in range(4):
            offset = index * QUARTER_BYTES
            if index in indexes:
                os.pwrite(file.fileno(), content[offset:offset + QUARTER_BYTES], offset)
            else:
                records[offset // 100:(offset + QUARTER_BYTES) // 100] = 0
    tree.records["input/a.dat"] = records
    return content


@pytest.mark.parametrize("indexes, missing_index", [((0, 1), 2), ((0, 2, 3), 1), ((), 0)])
def test_preallocated_upload_is_refused_until_it_is_complete(cluster, path, indexes, missing_index):
    cluster.start(1)
    tree = InputTree(cluster)
    content = write_quarters(tree, path, indexes)
    job = tree.create_job(["input"])
    result = tree.submit(job, expected_status=2 if missing_index == 0 else 1)
    assert (f"{path}: offset_bytes={missing_index * QUARTER_BYTES}: the file is preallocated"
            in json.loads(result.stdout)["error"]["message"])
    check_no_output(job)
    with open(path, "r+b") as file:
        file.write(content)
    tree.records["input/a.dat"] = make_records(RECORD_COUNT)
    tree.sort(["input"], "output", ["input/a.dat"])


def test_sparse_file_is_refused_unless_a_checksum_file_lists_it(cluster, path):
    cluster.start(1)
    tree = InputTree(cluster)
    write_quarters(tree, path, (0, 1), reserved_bytes=0)
    result = tree.submit(tree.create_job(["input"]), expected_status=1)
    assert f"offset_bytes={2 * QUARTER_BYTES}: the file is preallocated or sparse" in result.stderr
    write_checksum_file(cluster.storage, "input/SHA256SUMS", "a.dat")
    tree.sort(["input"], "output", ["input/a.dat"])


@pytest.mark.parametrize("padding_bytes, expected_status", [(4, 0), (3, 2)])
def test_final_hole_is_accepted_only_within_the_padding_of_a_record(cluster, path, padding_bytes,
                                                                    expected_status):
    cluster.start(1)
    tree = InputTree(cluster)
    records = make_records(41) | 1  # The last 4 bytes have a page of their own.
    records[:, -padding_bytes:] = records[-1, -4:] = 0
    tree.records["input/a.dat"] = records
    subprocess.run(["cp", "--sparse=always", "/dev/stdin", path], input=records.tobytes(),
                   check=True)
    with open(path, "rb") as file:
        assert os.lseek(file.fileno(), 0, os.SEEK_HOLE) == 4096
    job = tree.create_job(["input"], paths=["input/a.dat"])
    result = tree.submit(job, expected_status)
    if expected_status == 0:
        check_output(job, is_cleaned_up=False)
    else:
        assert "offset_bytes=4096: the file is preallocated or sparse" in result.stderr


def test_unwritten_upload_of_one_page_with_a_header_is_refused(cluster, path):
    subprocess.run(["fallocate", "-l", "3064", path], check=True)
    cluster.start(1)
    InputTree(cluster).check_refusal(["input"], "the file is preallocated",
                                     options=("--header-bytes", 64))


def test_preallocated_upload_can_be_omitted_or_accepted(cluster, path):
    cluster.start(1)
    tree = InputTree(cluster)
    write_quarters(tree, path, (0, 1))
    tree.write_files("input/b.dat")
    tree.sort(["input"], "accepted", ["input/a.dat", "input/b.dat"], ["--include", "a.dat"])
    job = tree.create_job(["input"], "omitted", ["input/b.dat"], ["--max-bad-files", 1])
    assert str(path) in json.dumps(json.loads(tree.submit(job, None).stdout)["omitted_files"])
    check_output(job, is_cleaned_up=False)


def test_upload_of_another_owner_is_refused_without_capabilities(cluster, path):
    if os.geteuid() != 0:
        pytest.skip("only root can give a file to another owner")
    cluster.start(1, prefix=("setpriv", "--bounding-set=-all", "--inh-caps=-all"))
    tree = InputTree(cluster)
    write_quarters(tree, path, (0, 1))
    os.chown(path, 12345, 12345)
    path.chmod(0o444)
    assert b"is preallocated" in tree.submit(tree.create_job(["input"]), expected_status=1).stdout


def test_unwritten_extent_after_many_holes_is_found(cluster, path):
    cluster.start(1)
    tree = InputTree(cluster)
    with open(path, "wb") as file:
        for index in range(300):
            os.pwrite(file.fileno(), bytes([1]) * 4096, index * 8192)
        os.posix_fallocate(file.fileno(), 300 * 8192, 25 * 4096)
    tree.check_refusal(["input"], f"offset_bytes={300 * 8192}: the file is preallocated")


@pytest.mark.parametrize("layout", ["preallocated", "reserved_beyond_end", "read_only"])
def test_zero_records_of_an_open_complete_file_are_sorted(cluster, path, layout):
    prefix = ()
    if layout == "read_only":
        namespace = cluster.enter_context(Namespace("mount"))
        namespace.run_command("mount", "--bind", "-o", "ro", path.parent, path.parent)
        prefix = namespace.prefix
    cluster.start_coordinator(prefix=prefix)
    cluster.start_worker(prefix=prefix)
    tree = InputTree(cluster)
    quarter_count = 8 if layout == "reserved_beyond_end" else 4
    write_quarters(tree, path, (0, 2), quarter_count * QUARTER_BYTES)
    with open(path, "r+b", buffering=0) as file:
        file.write(tree.records["input/a.dat"].tobytes())
        tree.sort(["input"], "output", ["input/a.dat"])


@pytest.mark.parametrize("missing_index", [1, 3])
def test_zero_pages_are_refused_where_the_file_system_hides_holes(cluster, path, missing_index):
    cluster.prefix = mount_storage(cluster)
    cluster.start(1)
    tree = InputTree(cluster)
    write_quarters(tree, path, {0, 1, 2, 3} - {missing_index})
    job = tree.create_job(["input"], "refused")
    assert (f"offset_bytes={missing_index * QUARTER_BYTES}: this page has only zeros"
            in tree.submit(job, expected_status=1).stderr)
    check_no_output(job)
    tree.sort(["input"], "included", ["input/a.dat"], ["--include", "a.dat"])
    write_checksum_file(cluster.storage, "input/SHA256SUMS", "a.dat")
    tree.sort(["input"], "output", ["input/a.dat"])


def test_single_missing_page_is_found_between_two_blocks_of_the_check(cluster, path):
    cluster.prefix = mount_storage(cluster)
    cluster.start(1)
    content = bytearray(make_records(2000).tobytes())
    content[15 * 4096:16 * 4096] = bytes(4096)  # The first block ends at 65,500.
    path.write_bytes(content)
    InputTree(cluster).check_refusal(["input"], f"offset_bytes={15 * 4096}: this page")


def test_pages_of_padding_are_sorted_where_the_file_system_hides_holes(cluster, path):
    cluster.prefix = mount_storage(cluster)
    cluster.start(1)
    records = np.pad(make_records(50), ((0, 0), (0, 9900)))
    path.write_bytes(records.tobytes())
    job = Job(cluster.storage, records)
    cluster.run_job(job)
    check_output(job, is_cleaned_up=False)


def test_upload_that_lacks_the_records_of_its_last_page_is_refused(cluster, path):
    cluster.start(1)
    tree = InputTree(cluster)
    records = make_records(1010).copy()
    with open(path, "wb", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, records.nbytes)
        file.write(records[:-3].tobytes())
    assert "ends with a record of zeros" in tree.submit(tree.create_job(["input"]), 1).stderr
    records[-3:] = records[5] = 0
    tree.write_records("input/a.dat", records)
    tree.sort(["input"], "filler", ["input/a.dat"])


@pytest.mark.parametrize("reserved_bytes", [0, 4 * QUARTER_BYTES], ids=["sparse", "preallocated"])
def test_only_the_unwritten_zeros_of_a_file_on_tmpfs_are_refused(cluster, path, reserved_bytes):
    directory = cluster.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    path.symlink_to(os.path.join(directory, path.name))
    cluster.start(1)
    tree = InputTree(cluster)
    write_quarters(tree, path, (0, 2), reserved_bytes)
    result = tree.submit(tree.create_job(["input"], "refused"), expected_status=None)
    assert result.returncode != 0
    assert f"offset_bytes={QUARTER_BYTES}: the file is preallocated" in result.stderr
    with open(path, "r+b", buffering=0) as file:
        file.write(tree.records["input/a.dat"].tobytes())
    tree.sort(["input"], "written", ["input/a.dat"])


def test_rewrite_through_dirty_mapped_pages_gives_the_new_version(cluster, path):
    check_output(rewrite_between_maps(cluster, path, store_through_mapping), is_cleaned_up=False)


# XFS allocates beyond the end of a growing file, so a sparse copy has unwritten extents too.

MKFS_PATH = "/sbin/mkfs.xfs"


@pytest.fixture
def input_directory(cluster):
    """The path outside the cluster's mount namespace of its directory `input`, which is XFS."""
    image_path, mount_point = cluster.directory / "xfs.img", cluster.storage.root / "input"
    mount_point.mkdir(parents=True)
    # A user namespace cannot mount a block device. The shell holds the mount until its input ends.
    script = ('truncate -s 300M "$1" && "$0" -q "$1" && mount -o loop "$1" "$2" && echo ready && '
              'read line')
    holder = cluster.enter_context(subprocess.Popen(
        ["unshare", "--mount", "sh", "-c", script, MKFS_PATH, image_path, mount_point], text=True,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
    if (line := holder.stdout.readline()) != "ready\n":
        pytest.skip(f"this user cannot mount an XFS image: {line}")
    image_path.unlink()
    cluster.prefix = ("nsenter", f"--target={holder.pid}", "--mount")
    return f"/proc/{holder.pid}/root{mount_point}"


def test_sparse_copy_and_a_preallocated_upload_are_refused(cluster, input_directory):
    cluster.start(1)
    tree = InputTree(cluster)
    records = np.vstack([make_records(30_000), np.zeros((200, 100), np.uint8),
                         make_records(30_000, seed=3)])
    tree.records["input/a.dat"] = records
    path = f"{input_directory}/a.dat"
    subprocess.run(["dd", f"of={path}", "bs=4k", "iflag=fullblock", "conv=sparse,fsync"],
                   input=records.tobytes(), check=True)
    extents = subprocess.check_output(["/sbin/filefrag", "-v", path], text=True).splitlines()
    assert any("unwritten" in extent and "eof" not in extent for extent in extents)
    assert "or sparse" in tree.submit(tree.create_job(["input"]), expected_status=1).stderr
    tree.sort(["input"], "sparse", ["input/a.dat"], ["--include", "a.dat"])

    os.unlink(path)
    with open(path, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, records.nbytes)
        file.write(records[:30_000].tobytes())
    result = tree.submit(tree.create_job(["input"], "refused"), expected_status=1)
    assert "the file is preallocated" in result.stderr
