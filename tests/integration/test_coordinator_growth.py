"""The coordinator's memory and log grow by a small constant for each range, run and job."""

import base64
import contextlib
import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np
import pytest

from support.checker import check_output, read_manifest
from support.datasets import check_sorted_content
from support.long_input_list import write_list_of_long_paths
from support.namespace import Namespace
from support.peak_memory import measure_peak_rss_bytes
from support.process import wait_until
from support.records import KEY, Job, create_job, make_random_records, make_records

RECORD_COUNT = 600_000
# At these rates, the 34,000 ranges and runs of 40 TB take 270 MB of memory and 34 MB of log.
MAX_RSS_BYTES_PER_TASK = 8000
MAX_LOG_BYTES_PER_TASK = 1000
MAX_BASE_LOG_BYTES = 10_000
# The extra entries of the sketches; at most 4 MiB for any job.
EXTRA_SKETCH_BYTES = 4 * 16 * RECORD_COUNT**0.5
# The 4 files have up to 512 windows each, and their first splits as many again.
WINDOW_BYTES = 4 * 4 * 2 * 512
# The key samples of all ranges of any job.
MAX_KEY_SAMPLE_BYTES = 96 * 1024
# The first job's threads and buffers, and the pages of the binary that it uses.
MAX_BASE_RSS_BYTES = 6 * 2**20
MAX_RSS_BYTES_PER_FILE = 1024
# A dataset's job also encodes a table with each sorted file's URL, version and digest.
SOURCE_ROW_BYTES = 350
MAX_RSS_BYTES_PER_SKETCHED_FILE = 4096
# `dataset sync` keeps the digest of each file that it has read.
MAX_CLIENT_RSS_BYTES_PER_FILE = {"first output": 1024, "no late file": 1024, "one late file": 1280,
                                 "all sent again": 5120}
URL_BYTES = 64


@pytest.mark.parametrize("range_count", [1, 3000])
def test_memory_and_log_are_bounded_for_each_range_and_run(cluster, storage, range_count):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("publish.start"))
    cluster.start(2)
    idle_rss_bytes = coordinator.get_peak_rss_bytes()
    job = create_job(storage, make_records(RECORD_COUNT), "--ranges", range_count)
    job_id = cluster.submit_job(job)
    # The log then holds every run and range. A finished job keeps neither.
    wait_until(lambda: coordinator.count_faults("publish.start") > 0, "the publication starts")
    coordinator.pause()
    log_bytes = sum(len(storage.read_file(path)) for path in storage.list_files("state"))
    coordinator.resume()
    gate.open()
    cluster.wait_for_job(job_id)
    check_output(job)

    status = cluster.get_status(job_id)
    task_count = status["maps"]["total"] + status["reduces"]["total"]
    assert task_count > range_count + 10
    key_sample_bytes = sum(len(base64.b64decode(entry.get("key_samples", "")))
                           for entry in read_manifest(job)["ranges"])
    assert key_sample_bytes <= MAX_KEY_SAMPLE_BYTES
    assert log_bytes <= (MAX_BASE_LOG_BYTES + EXTRA_SKETCH_BYTES + WINDOW_BYTES + key_sample_bytes
                         + MAX_LOG_BYTES_PER_TASK * task_count)
    assert (coordinator.get_peak_rss_bytes() - idle_rss_bytes
            <= MAX_BASE_RSS_BYTES + MAX_RSS_BYTES_PER_TASK * task_count)


def test_memory_is_bounded_for_each_input_file(cluster, storage):
    """Covers a job and its repeated command, which also reads the published input list, and
    the jobs of a dataset: without late files, with one, and with all files sent again."""
    # A disk can take minutes to delete this many files.
    mount_point = cluster.enter_context(tempfile.TemporaryDirectory(dir="/tmp"))
    input_directory = f"{mount_point}/day"
    namespace = cluster.enter_context(Namespace("mount"))
    namespace.run_command("mount", "-t", "tmpfs", "tmpfs", mount_point)
    namespace.resolve_path(input_directory).mkdir()
    cluster.prefix = namespace.prefix
    coordinator = cluster.start_coordinator()
    cluster.start(1, memory="256MiB")
    file_counts, peak_rss_bytes = (10_000, 50_000), defaultdict(list)
    # A file of 16 records has the largest digest without a sketch.
    contents = make_records(16 * (file_counts[-1] + 1)).reshape(file_counts[-1] + 1, 16, -1)

    def write_files(indexes):
        for index in indexes:
            path = f"{input_directory}/{index:06}".ljust(URL_BYTES, "x")
            namespace.resolve_path(path).write_bytes(contents[index].tobytes())

    def record_peak_and_restart(command_name):
        peak_rss_bytes[command_name].append(coordinator.get_peak_rss_bytes())
        coordinator.kill()
        storage.delete_directory("state")
        coordinator.start()
        cluster.wait_for_workers()

    for file_count in file_counts:
        write_files(range(file_count))
        job = Job(storage, np.vstack(contents[:file_count]), inputs=(input_directory,),
                  output=f"output-{file_count}")
        assert cluster.run_job(job)["job_id"] == cluster.run_job(job)["job_id"]
        record_peak_and_restart("job")
        for command_name, indexes in (("first output", []), ("no late file", []),
                                      ("one late file", [file_count]),
                                      ("all sent again", range(file_count + 1))):
            write_files(indexes)
            peak_rss_bytes[f"client: {command_name}"].append(measure_peak_rss_bytes(
                cluster, "dataset", "sync", *cluster.get_coordinator_option(), "--key", KEY,
                "--input", mount_point + "/{partition}",
                "--output", storage.get_url(f"dataset-{file_count}")))
            record_peak_and_restart(command_name)
        check_sorted_content(
            cluster.run_command("read", storage.get_url(f"dataset-{file_count}")).stdout,
            contents[:file_count + 1])
    check_output(job)
    bytes_per_file = {command_name: (peaks[1] - peaks[0]) / (file_counts[1] - file_counts[0])
                      for command_name, peaks in peak_rss_bytes.items()}
    for command_name, max_bytes in MAX_CLIENT_RSS_BYTES_PER_FILE.items():
        assert bytes_per_file.pop(f"client: {command_name}") <= max_bytes, command_name
    bytes_per_file["first output"] -= SOURCE_ROW_BYTES
    assert max(bytes_per_file.values()) <= MAX_RSS_BYTES_PER_FILE, bytes_per_file


def test_memory_is_bounded_for_each_file_with_a_sketch(cluster, storage):
    coordinator = cluster.start_coordinator()
    cluster.start(1, memory="256MiB")
    file_counts, peak_rss_bytes = (2000, 10_000), []
    contents = make_random_records(300 * file_counts[-1], 8).reshape(file_counts[-1], 300, -1)
    for first_index, file_count in zip((0, *file_counts), file_counts):
        for index in range(first_index, file_count):
            storage.write_file(f"input/{index:06}", contents[index].tobytes())
        job = Job(storage, np.vstack(contents[:file_count]), output=f"output-{file_count}",
                  key="0:8")
        cluster.run_job(job)
        peak_rss_bytes.append(coordinator.get_peak_rss_bytes())
    check_output(job)
    assert (peak_rss_bytes[1] - peak_rss_bytes[0]
            <= MAX_RSS_BYTES_PER_SKETCHED_FILE * (file_counts[1] - file_counts[0]))


# What finished jobs keep in the coordinator's state.


def test_state_does_not_keep_the_input_lists_of_finished_jobs(cluster):
    job_count = 10
    list_path = write_list_of_long_paths(cluster, 400)
    cluster.start_coordinator()
    for index in range(job_count):
        status = cluster.run_client("submit", "--input-list", list_path, "--key", KEY, "--detach",
                                    "--output", cluster.storage.get_url(f"output-{index}"))
        cluster.run_client("cancel", status["job_id"])
    state_directory = cluster.storage.root / "state"
    old_paths = set()
    for path in state_directory.iterdir():
        # The running coordinator renames temporary files, and deletes segments.
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_size > 10**6:
                old_paths.add(path)
    assert old_paths
    wait_until(lambda: cluster.sync_state_log() or not any(map(Path.exists, old_paths)),
               "a snapshot replaces the segments of the jobs")
    cluster.coordinators[0].kill()
    state_bytes = sum(path.stat().st_size for path in state_directory.iterdir())
    assert state_bytes < job_count * list_path.stat().st_size / 2
    cluster.coordinators[0].start()
    assert len(cluster.run_client("status")["jobs"]) == job_count
