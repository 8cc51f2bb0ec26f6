"""POSIX output storage that maps owners, lacks rename or loses power, and long output names."""

import os
import re
import subprocess
from pathlib import Path

import pytest

from support.checker import check_output
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_records


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount with another owner")
def test_empty_output_directory_is_accepted_on_a_mount_that_maps_owners(cluster):
    directory = cluster.storage.root / "mount"
    (directory / "output").mkdir(parents=True)
    mount = cluster.enter_context(subprocess.Popen(
        ["unshare", "--mount", "bindfs", "-f", "--force-user=65534", "--chown-deny", directory,
         directory]))
    cluster.callback(mount.kill)
    wait_until(lambda: Path(f"/proc/{mount.pid}/root{directory}").stat().st_uid == 65534,
               "bindfs is mounted")
    cluster.prefix = ("nsenter", f"--target={mount.pid}", "--mount", "setpriv", "--reuid=61001",
                      "--regid=65534", "--clear-groups", "--inh-caps=+dac_override",
                      "--ambient-caps=+dac_override")
    cluster.start(1)
    job = create_job(cluster.storage, make_records(1000), output="mount/output")
    cluster.run_job(job)
    check_output(job)


def test_deletion_of_the_staging_directory_is_synced_before_the_job_is_cleaned_up(cluster):
    """Without an fsync of the parent directory, a power loss can undo the deletion."""
    trace_path = cluster.directory / "trace"
    cluster.start_coordinator(prefix=(
        "strace", "--follow-forks", "--seccomp-bpf", "--decode-fds=path", "-o", trace_path,
        "--trace=rmdir,unlinkat,fsync"))
    cluster.start(1)
    job_id = cluster.run_job(create_job(cluster.storage, make_records(1000),
                                        output="sorted/output"))["job_id"]
    wait_until(lambda: cluster.get_status(job_id)["cleaned_up"], "cleaned_up=true")
    trace = trace_path.read_text()
    deletions = list(re.finditer(rf'(rmdir|unlinkat)\(.*\.output\.rangesort-{job_id}"', trace))
    assert deletions, trace
    assert re.search(r"fsync\(\d+<[^>]*/sorted>", trace[deletions[-1].end():])


@pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="needs /dev/fuse")
def test_output_storage_without_rename_is_refused_before_any_map(cluster):
    namespace = cluster.enter_context(Namespace("mount"))
    directory = cluster.storage.root / "mount"
    directory.mkdir()
    namespace.run_command("bindfs", "--no-allow-other", "--rename-deny", directory, directory)
    cluster.callback(namespace.run_command, "umount", "--lazy", directory)
    cluster.prefix = namespace.prefix
    cluster.start(1, faults="map.start=sleep:0")
    job = create_job(cluster.storage, make_records(1000), output="mount/output")
    error = cluster.run_job(job, expected_status=None)["error"]
    assert "rename" in error["message"]
    assert cluster.count_faults("map.start") == 0


@pytest.mark.parametrize("name_bytes", [129, 227])
def test_glob_warns_of_an_unfinished_output_with_a_long_name(cluster, storage, name_bytes):
    cluster.start(1)
    job = create_job(storage, make_records(1000), output="sorted/night")
    cluster.run_job(job)
    long_job = job.replace(output="sorted/" + "night".ljust(name_bytes, "x"))
    cluster.run_job(long_job.replace(options=("--prepare",)))
    assert "is left out" in cluster.run_command("read", storage.get_url("sorted/night*")).stderr
    cluster.run_job(long_job)
    check_output(long_job)


def test_output_name_that_no_staging_directory_can_have_is_refused(cluster, storage):
    cluster.start(1)
    job = create_job(storage, make_records(1000), output="x" * 228)
    assert "at most 227" in cluster.run_job(job, expected_status=2)["error"]["message"]
