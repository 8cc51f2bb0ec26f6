"""What an operator sees when a job goes wrong: the symptoms in docs/runbook.md."""

import datetime
import json
import time

import pytest

from support.checker import check_output
from support.gated_job import GatedJob
from support.http_api import HttpApi
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_records
from support.storage import PosixStorage

DISK_BYTES = 2**23
DISK_FULL_MESSAGE = "No space left on device"


class SmallDisk:
    """The directory `disk` of the cluster's storage, as a file system that a test can fill."""

    def __init__(self, cluster):
        namespace = cluster.enter_context(Namespace("mount"))
        cluster.prefix = namespace.prefix
        self.path = cluster.storage.root / "disk"
        namespace.mount_tmpfs(self.path, DISK_BYTES)
        self.storage = PosixStorage(namespace.resolve_path(cluster.storage.root))

    def fill(self):
        """Takes all free space. Call it again to take what has been freed since."""
        with pytest.raises(OSError, match=DISK_FULL_MESSAGE):
            with open(self.storage.root / "disk/filler", "ab") as filler:
                filler.write(bytes(DISK_BYTES + 1))

    def fill_until(self, condition, description):
        def fill_and_check():
            self.fill()
            return condition()
        wait_until(fill_and_check, description)

    def free_space(self):
        self.storage.delete_file("disk/filler")


@pytest.fixture
def job(storage):
    return create_job(storage, make_records(3000))


def get_seconds_since_submission(status):
    submit_time, finish_time = (datetime.datetime.fromisoformat(status[name])
                                for name in ("submit_time", "estimated_finish_time"))
    return (finish_time - submit_time).total_seconds()


def test_failed_job_shows_its_progress_and_its_time_excludes_the_repair(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(2, faults="output.create=enospc@3+")
    gated.run_to_failure()
    failure_time = time.monotonic()
    assert 0.385 < cluster.get_status(gated.job_id)["progress"] < 1
    listing = cluster.run_command(
        "status", environment={"RANGESORT_COORDINATOR": cluster.coordinator_addresses[0]}).stdout
    assert listing.split()[-1] == b"output_unwritable"
    gated.add_workers(1)
    repair_seconds = time.monotonic() - failure_time

    status = gated.resume_to_success()
    assert status["stopped_seconds"] >= repair_seconds
    assert status["elapsed_seconds"] + status["stopped_seconds"] == pytest.approx(
        get_seconds_since_submission(status))


def test_sort_fails_on_a_full_disk_and_resumes(cluster, job):
    disk = SmallDisk(cluster)
    job = job.replace(output="disk/output")
    arguments = ["sort", *job.get_options(), "--workers", 1, "--json"]
    disk.fill()
    assert DISK_FULL_MESSAGE in cluster.run_command(*arguments, expected_status=1).stderr

    disk.free_space()
    process = cluster.start_process(*arguments,
                                    faults=cluster.create_gate().make_rule("reduce.start"))
    process.wait_for_log(r"reduce +\d+%")
    disk.fill_until(lambda: not process.is_running(), "sort exits")
    assert process.wait_for_exit() == 1
    failed = json.loads(process.stdout_path.read_text())
    assert DISK_FULL_MESSAGE in failed["error"]["message"]

    disk.free_space()
    status = json.loads(cluster.run_command(*arguments).stdout)
    assert check_output(job.replace(storage=disk.storage))["job_id"] == failed["job_id"]
    assert status["stopped_seconds"] >= 5
    assert status["elapsed_seconds"] + status["stopped_seconds"] == pytest.approx(
        get_seconds_since_submission(status))


def test_full_state_disk_is_reported_before_and_after_a_restart(cluster, job):
    disk = SmallDisk(cluster)
    cluster.state_url = disk.path / "state"
    api = HttpApi(cluster)
    cluster.start(1)
    disk.fill_until(lambda: api.get_json("/api/status")["state_log_error"], "an append fails")
    client = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options(),
                                   "--connect-timeout", "1h")
    client.wait_for_log(f"cannot write its state log.*{DISK_FULL_MESSAGE}")

    api.coordinator.restart()
    api.coordinator.wait_for_log("takeover failed")
    assert DISK_FULL_MESSAGE in wait_until(lambda: api.get_json("/api/status")["state_log_error"],
                                           "the API reports the failed takeover")
    api.get_json("/healthz", expected_status=503)
    assert DISK_FULL_MESSAGE in cluster.run_command(
        "status", *cluster.get_coordinator_option(), "--connect-timeout", "0s",
        expected_status=3).stderr

    disk.free_space()
    assert client.wait_for_exit() == 0
    check_output(job)
    assert api.get_json("/api/status")["state_log_error"] is None


def test_every_late_file_is_listed(cluster, storage, job):
    cluster.start(1)
    cluster.run_job(job)
    late_paths = [f"input/late-{index:04}.dat" for index in range(1200)]
    for path in late_paths:
        storage.write_file(path, bytes(100))
    assert cluster.run_job(job)["late_files"] == list(map(storage.get_url, late_paths))


def test_failed_search_for_late_files_is_reported_until_the_next_submission(cluster, job):
    coordinator = cluster.start_coordinator(faults="coordinator.late_files=eio")
    cluster.start(1)
    assert "late files are unknown" in cluster.run_job(job)["input_warning"]
    assert coordinator.count_faults("coordinator.late_files") == 1
    assert cluster.run_job(job)["input_warning"] is None


@pytest.mark.all_storages
def test_file_that_grows_after_its_map_is_reported(cluster, storage):
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_gate()
    path = "input/scans-000001.dat"
    storage.write_file(path, storage.read_file(path) + bytes(100))
    assert storage.get_url(path) in gated.run_to_success()["input_warning"]


def test_dry_run_reads_every_input_file(cluster, storage):
    job = create_job(storage, make_records(3000), file_count=20)
    # The listing reads the start of 16 files first, so this is the dry run's read of the last file.
    cluster.start_coordinator(faults=f"input.read=enospc@{16 + 20}")
    cluster.start(1)
    error = cluster.run_client("submit", "--dry-run", *job.get_options(),
                               expected_status=2)["error"]
    assert "input/scans-" in error["message"] and "ENOSPC" in error["message"]


def test_generate_and_verify_on_workers_show_progress(cluster, storage, job):
    [worker] = cluster.start(1)
    cluster.run_job(job)
    gate = cluster.create_gate()
    # `verify` reads five files in any order. If only the last read blocks, some task finishes.
    worker.restart(f"{gate.make_rule('output.create', 3)},{gate.make_rule('input.read', 5)}")
    for arguments in (["generate", "--output", storage.get_url("generated"), "--size", "100MB"],
                      ["verify", storage.get_url(job.output)]):
        gate.close()
        client = cluster.start_process(*arguments, *cluster.get_coordinator_option())
        client.wait_for_log(rf"{arguments[0]} +[1-9]\d?% .* left")
        gate.open()
        assert client.wait_for_exit() == 0
