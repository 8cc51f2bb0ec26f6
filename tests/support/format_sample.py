"""Stored files of two jobs with the same input: one finished, and one with half of its ranges.

To add the samples of a new format version, run this in tests/:
    python3 -m support.format_sample formats/version-N
    python3 -m support.format_sample formats/version-N-decided
    python3 -m support.format_sample formats/version-N-failed

A sample whose name ends in -decided has one job, whose commit is decided but not published.
One whose name ends in -failed has one job, which failed to write its second range.
The state records the host's name and mounts, so run these commands in a container.
"""

import os
import sys
import tempfile
from pathlib import Path

from support.cluster import Cluster
from support.namespace import Namespace
from support.process import wait_until
from support.records import Job, make_records, read_records, write_records
from support.storage import PosixStorage

# The state holds absolute paths and modification times, which a checkout does not preserve.
MOUNT_POINT = Path("/media")
INPUT_UNIX_SECONDS = 1_700_000_000
RANGE_COUNT = 4


def load_job(directory, output):
    storage = PosixStorage(directory)
    return Job(storage, read_records(storage, storage.list_files("input")), output=output,
               options=("--ranges", RANGE_COUNT))


def mount_sample(cluster, directory):
    """Makes `directory` appear at MOUNT_POINT for the processes of `cluster` only."""
    for path in (directory / "input").iterdir():
        os.utime(path, (INPUT_UNIX_SECONDS, INPUT_UNIX_SECONDS))
    namespace = cluster.enter_context(Namespace("mount"))
    namespace.run_command("mount", "--bind", directory, MOUNT_POINT)
    cluster.prefix = namespace.prefix
    cluster.state_url = MOUNT_POINT / "state"


def create_mounted_job(cluster, directory, output):
    write_records(cluster.storage, "input", make_records(40), file_count=2)
    mount_sample(cluster, directory)
    return load_job(directory, output).replace(storage=PosixStorage(MOUNT_POINT))


def create_decided_sample(cluster, directory):
    job = create_mounted_job(cluster, directory, "decided")
    coordinator = cluster.start_coordinator(faults="publish.start=stop")
    cluster.start(1)
    cluster.submit_job(job)
    coordinator.wait_for_pause()


def create_failed_sample(cluster, directory):
    job = create_mounted_job(cluster, directory, "failed")
    cluster.start(1, faults="output.create=enospc@2+")
    cluster.run_job(job, expected_status=1)
    cluster.coordinators[0].terminate()


def create_sample(cluster, directory):
    job = create_mounted_job(cluster, directory, "finished")
    cluster.start(1, scratch_directory=directory / "scratch",
                  faults=cluster.create_gate().make_rule("reduce.start", RANGE_COUNT * 3 // 2 + 1))
    cluster.run_job(job)
    # Each new client session makes the leader write a segment.
    wait_until(lambda: cluster.list_workers() and any(directory.glob("state/*.snapshot")),
               "the state has a snapshot")
    cluster.wait_for_status(cluster.submit_job(job.replace(output="unfinished")),
                            lambda status: status["reduces"]["completed"] == RANGE_COUNT // 2)
    cluster.coordinators[0].terminate()


if __name__ == "__main__":
    sample_directory = Path(sys.argv[1]).resolve()
    sample_directory.mkdir()
    with (tempfile.TemporaryDirectory() as temporary_directory,
          Cluster(Path(temporary_directory), PosixStorage(sample_directory)) as sample_cluster):
        create = {"decided": create_decided_sample, "failed": create_failed_sample}.get(
            sys.argv[1].rpartition("-")[2], create_sample)
        create(sample_cluster, sample_directory)
