"""Open bugs: unfinished or repeated writes that leave no trace in a file's attributes."""

import os
import signal
import subprocess
import sys

import pytest

from support.checker import check_output
from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug
from support.namespace import Namespace
from support.process import wait_until
from support.records import Job, make_records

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
def path(cluster):
    (cluster.storage.root / "input").mkdir(parents=True)
    return cluster.storage.root / "input/a.dat"


@mark_known_bug(23)
def test_upload_without_unwritten_extents_is_refused(cluster, path):
    cluster.start(1)
    tree = InputTree(cluster)
    content = make_records(1000).tobytes()
    with open(path, "wb", buffering=0) as file:
        file.truncate(2 * len(content))
        file.write(content)
        assert path.read_bytes() == content + bytes(len(content))
        result = tree.submit(tree.create_job(["input"]), expected_status=None)
    with expect_bug():
        assert result.returncode != 0


@mark_known_bug(23)
def test_upload_that_lacks_only_the_rest_of_a_block_is_refused(cluster, path):
    cluster.start(1)
    tree = InputTree(cluster)
    content = make_records(1000).tobytes()
    with open(path, "wb", buffering=0) as file:
        os.posix_fallocate(file.fileno(), 0, len(content) + 1000)
        file.write(content)
        result = tree.submit(tree.create_job(["input"]), expected_status=None)
    with expect_bug():
        assert result.returncode != 0


@mark_known_bug(50)
def test_job_waits_for_a_running_direct_write(cluster, path):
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
    cluster.start(1)
    old_time_ns = path.stat().st_mtime_ns
    job = Job(cluster.storage, new_records, ("input",))
    with subprocess.Popen([*namespace.prefix, sys.executable, "-c", DIRECT_WRITER, path,
                           source / "head", mount_point / "tail", str(daemon.pid)]) as writer:
        try:
            wait_until(lambda: path.stat().st_mtime_ns != old_time_ns, "the write starts")
            cluster.run_job(job)
            assert writer.poll() is None
        finally:
            daemon.send_signal(signal.SIGCONT)
    assert writer.returncode == 0
    with expect_bug():
        check_output(job, is_cleaned_up=False)
