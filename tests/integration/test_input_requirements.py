"""Lost input that gives the same bytes and replies as some complete input, and the declaration
that tells the two apart."""

import os
import random
import signal
import subprocess
import sys

import numpy as np
import pytest

from support.checker import check_output
from support.checksum_files import format_checksums, write_checksum_file
from support.compressors import compress_gzip, compress_zstd
from support.fuse_mounts import mount_storage
from support.inputs import InputTree
from support.namespace import Namespace
from support.process import wait_until
from support.records import Job, make_records

MISMATCH = "in its checksum file"
# One O_DIRECT write of two buffers. The second is mapped from a FUSE mount whose daemon is stopped.
DIRECT_WRITER = """
import mmap, os, pathlib, signal, sys
path, head_path, tail_path, daemon_pid = sys.argv[1:]
head, tail = (mmap.mmap(os.open(name, os.O_RDONLY), 0, prot=mmap.PROT_READ)
              for name in (head_path, tail_path))
os.kill(int(daemon_pid), signal.SIGSTOP)
while any(") T " not in stat.read_text()
          for stat in pathlib.Path("/proc", daemon_pid).glob("task/*/stat")):
    os.sched_yield()
os.pwritev(os.open(path, os.O_WRONLY | os.O_DIRECT), [head, tail], 0)
"""


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


@pytest.fixture
def path(cluster):
    (cluster.storage.root / "input").mkdir(parents=True)
    return cluster.storage.root / "input/a.dat"


def check_mismatch(tree, name, complete_content):
    tree.storage.write_file("input/SHA256SUMS", format_checksums({name: complete_content}))
    assert MISMATCH in tree.submit(tree.create_job(["input"]), expected_status=1).stderr


def test_checksum_file_shows_an_upload_that_lacks_the_rest_of_a_block(tree, path):
    content = make_records(1010).tobytes()
    with open(path, "wb", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, len(content))
        file.write(content[:-1000])
        check_mismatch(tree, "a.dat", content)


def test_checksum_file_shows_a_stalled_direct_write(cluster, path):
    if subprocess.check_output(["stat", "-fc%T", path.parent], text=True).strip() != "ext2/ext3":
        pytest.skip("needs the inode locks of ext4")
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("this user cannot open /dev/fuse")
    old_content, new_records = make_records(204_800).tobytes(), make_records(204_800, seed=3)
    with open(path, "wb", buffering=0) as file:
        file.write(old_content)
        os.fsync(file.fileno())
    source, mount_point = cluster.directory / "source", cluster.directory / "mount"
    source.mkdir()
    mount_point.mkdir()
    (source / "head").write_bytes(new_records[:102_400].tobytes())
    (source / "tail").write_bytes(new_records[102_400:].tobytes())
    namespace = cluster.enter_context(Namespace("mount"))
    daemon = cluster.enter_context(
        subprocess.Popen([*namespace.prefix, "unionfs", "-f", source, mount_point]))
    cluster.callback(daemon.kill)
    wait_until(namespace.resolve_path(mount_point / "tail").exists, "unionfs is mounted")
    cluster.storage.write_file("input/SHA256SUMS",
                               format_checksums({"a.dat": new_records.tobytes()}))
    cluster.start(1)
    old_time_ns = path.stat().st_mtime_ns
    job = Job(cluster.storage, new_records, ("input",))
    with subprocess.Popen([*namespace.prefix, sys.executable, "-c", DIRECT_WRITER, path,
                           source / "head", mount_point / "tail", str(daemon.pid)]) as writer:
        try:
            wait_until(lambda: path.stat().st_mtime_ns != old_time_ns, "the write starts")
            assert MISMATCH in cluster.run_job(job, expected_status=1)["error"]["message"]
            assert writer.poll() is None
        finally:
            daemon.send_signal(signal.SIGCONT)
    assert writer.returncode == 0
    cluster.run_job(job)
    check_output(job, is_cleaned_up=False)


def test_checksum_file_shows_a_file_that_a_cache_beneath_another_mount_hides(cluster, storage):
    tree = InputTree(cluster)
    paths = ["input/a.dat", "input/b.dat", "input/c.dat"]
    tree.write_files(*paths)
    write_checksum_file(storage, "input/SHA256SUMS", "a.dat", "b.dat", "c.dat")
    storage.delete_file(paths[1])
    namespace = cluster.enter_context(Namespace("mount"))
    mount_storage(cluster, namespace, ["dcache_timeout=3000"], "sshfs")
    cluster.prefix = mount_storage(cluster, namespace)
    cluster.start(1)
    list_command = [*cluster.prefix, "ls", storage.get_url("input")]
    names = subprocess.check_output(list_command)
    tree.write_records(paths[1], tree.records[paths[1]])
    assert subprocess.check_output(list_command) == names
    tree.sort(["input"], "output", paths, ["--require-checksums", "--include", storage.root])


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_checksum_file_shows_an_object_that_another_hides(tree):
    paths = ["input/b.dat", "input/b.dat/a.dat", "input/c.dat"]
    tree.write_files(*paths)
    assert len(tree.storage.list_files("input")) == 2 and not tree.storage.list_files("input/b.dat")
    write_checksum_file(tree.storage, "input/SHA256SUMS", "b.dat", "b.dat/a.dat", "c.dat")
    tree.sort(["input"], "output", paths, ["--require-checksums", "--stable"])


@pytest.mark.parametrize("name, compress", [("a.gz", compress_gzip), ("a.zst", compress_zstd)])
def test_checksum_file_shows_a_file_without_its_last_member(tree, name, compress):
    members = [compress(make_records(100, seed=seed).tobytes()) for seed in (1, 3)]
    tree.storage.write_file(f"input/{name}", members[0])
    check_mismatch(tree, name, b"".join(members))


def test_checksum_file_shows_a_corrupt_zstd_frame_without_a_checksum(tree):
    content = random.Random(1).randbytes(100)  # Incompressible, so the frame holds it unchanged.
    frame = compress_zstd(content, "--no-check")
    corrupt_frame = frame[:-1] + bytes([frame[-1] ^ 1])
    assert corrupt_frame == compress_zstd(content[:-1] + bytes([content[-1] ^ 1]), "--no-check")
    tree.storage.write_file("input/a.zst", corrupt_frame)
    check_mismatch(tree, "a.zst", frame)


def test_record_terminator_shows_a_short_line_among_binary_ones(tree):
    lines = [bytes(record[:99]) + b"\n" for record in make_records(2000)]
    lines[1000], lines[1100] = lines[1000][1:], b"0" + lines[1100]
    tree.storage.write_file("input/a.dat", b"".join(lines))
    job = tree.create_job(["input"], options=["--record-terminator", "lf"])
    assert "offset_bytes=100000: the record" in tree.submit(job, expected_status=1).stderr


def test_record_terminator_accepts_records_with_the_bytes_of_longer_lines(tree):
    content = b"".join((b"P%010d" % index).ljust(96, b"\0") + (50, 10)[index % 2].to_bytes(4, "big")
                       for index in range(3000))
    assert content == b"".join((b"P%010d" % index).ljust(99, b"\0")
                               + (b"2P%010d" % (index + 1)).ljust(100, b"\0") + b"\n"
                               for index in range(0, 3000, 2))
    tree.storage.write_file("input/a.dat", content)
    tree.check_refusal(["input"], "pass --record-size 200", "--record-terminator none")
    tree.submit(tree.create_job(["input"], options=["--record-terminator", "none"]), 0)


def test_record_terminator_accepts_records_with_the_bytes_of_shorter_lines(tree):
    content = b"".join((b"P%010d" % index).ljust(49, b"\0") + b"\n" for index in range(3000))
    assert content == b"".join((b"P%010d" % index).ljust(46, b"\0") + (10).to_bytes(4, "big")
                               for index in range(3000))
    tree.records["input/a.dat"] = np.frombuffer(content, np.uint8).reshape(-1, 100)
    tree.storage.write_file("input/a.dat", content)
    tree.check_refusal(["input"], "pass --record-size 50", "--include")
    tree.sort(["input"], "included", ["input/a.dat"], ["--include", "a.dat"])
    tree.sort(["input"], "records", ["input/a.dat"], ["--record-terminator", "none"])
    job = Job(tree.storage, tree.records["input/a.dat"].reshape(-1, 50), output="lines")
    tree.submit(job, expected_status=0)
    check_output(job, is_cleaned_up=False)
