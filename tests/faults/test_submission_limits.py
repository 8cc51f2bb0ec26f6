"""Submissions and their checks take bounded memory, and never block the coordinator."""

import pytest

from support.compressors import compress_zstd
from support.inputs import InputTree
from support.process import USES_SANITIZER, wait_until
from support.records import make_records

MAX_INSPECTION_COUNT = 4
POINT = "coordinator.after_inspection"
measures_memory = pytest.mark.skipif(USES_SANITIZER, reason="the sanitizer adds to the RSS")


def test_further_submissions_wait_and_an_abandoned_one_starts_no_job(cluster):
    gate = cluster.create_gate()
    cluster.start_coordinator(faults=gate.make_rule(POINT))
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")

    def start_client(index):
        return cluster.start_process("submit", *cluster.get_coordinator_option(), "--detach",
                                     *tree.create_job(["in"], f"output-{index}").get_options())

    def wait_for_inspections(count):
        wait_until(lambda: cluster.count_faults(POINT) >= count, "an inspection starts")
        cluster.run_client("status")
        assert cluster.count_faults(POINT) == count

    clients = [start_client(index) for index in range(MAX_INSPECTION_COUNT)]
    wait_for_inspections(MAX_INSPECTION_COUNT)
    clients += [start_client(MAX_INSPECTION_COUNT + index) for index in range(3)]
    clients.pop(0).kill()
    wait_for_inspections(MAX_INSPECTION_COUNT + 1)
    gate.open()
    assert [client.wait_for_exit() for client in clients] == [0] * len(clients)
    assert sorted(job["output"] for job in cluster.run_client("status")["jobs"]) == [
        tree.get_url(f"output-{index + 1}") for index in range(len(clients))]


@measures_memory
def test_files_with_long_zstd_windows_are_read_one_at_a_time(cluster):
    window_bytes, file_count = 2**25, 8
    coordinator = cluster.start_coordinator()
    cluster.start(1, memory="512MiB")
    tree = InputTree(cluster)
    contents = {f"in/{index}.dat.zst": compress_zstd(
        make_records(20, seed=2 * index).tobytes() + bytes(window_bytes // 100 * 100), "--long=25")
        for index in range(file_count)}
    for path, content in contents.items():
        tree.storage.write_file(path, content)
    initial_bytes = coordinator.get_peak_rss_bytes()
    tree.submit(tree.create_job(["in"], "day", options=["--dry-run"]), 0)
    assert coordinator.get_peak_rss_bytes() - initial_bytes < 2 * window_bytes
    job = tree.create_job(["in"], "day", options=["--compression", "zstd"])
    tree.submit(job, 0)
    for path, content in contents.items():
        tree.storage.write_file(path, content)
    tree.submit(job, 0)  # It compares the content of each new version.
    assert coordinator.get_peak_rss_bytes() - initial_bytes < 2 * window_bytes


# The duplicate check can take minutes, so it must not block the coordinator.


def test_coordinator_runs_during_the_duplicate_check(cluster):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.duplicate_check"))
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    tree.write_records("in/b.dat", tree.records["in/a.dat"])
    job = tree.create_job(["in"])
    job_id = cluster.submit_job(job)
    coordinator.wait_for_fault("coordinator.duplicate_check", "block")
    assert cluster.get_status(job_id)["state"] == "running"
    gate.open()
    assert b"input_duplicate" in tree.submit(job, expected_status=1).stdout
