"""Block checksums on their way from the reducers to the published output."""

import pytest

from support.checker import check_output, read_manifest
from support.gated_job import RANGE_COUNT, GatedJob
from support.outputs import get_output_url
from support.process import wait_until
from support.records import create_job, make_records

pytestmark = pytest.mark.all_storages

# Makes a reducer stage its checksums in a file, as it does for a range of many gigabytes.
STAGING_RULE = "reduce.inline_checksums=eio"


def list_staged_checksums(storage):
    return [path for path in storage.list_files() if path.endswith(".checksums")]


def test_logged_and_staged_checksums_survive_a_coordinator_restart(cluster, storage):
    gated = GatedJob(cluster)
    gated.add_workers(1)
    gated.add_workers(1, faults=STAGING_RULE)
    gated.run_to_gate()
    gated.wait_for_status(lambda status: status["reduces"]["completed"] == 2)
    assert len(list_staged_checksums(storage)) == 1
    cluster.coordinators[0].restart()
    gated.check_repeated_work(gated.run_to_success())
    # On S3, a staged file is published under its name.
    entries = read_manifest(gated.job)["checksum_files"]
    assert set(list_staged_checksums(storage)) <= {
        f"{gated.job.output}/{entry['path']}" for entry in entries}
    assert "warning" not in cluster.run_command("verify", get_output_url(gated.job)).stderr


@pytest.mark.parametrize("damage", ["missing", "corrupt"])
def test_range_with_damaged_staged_checksums_is_recomputed(cluster, storage, damage):
    gated = GatedJob(cluster)
    gated.add_workers(1, faults=STAGING_RULE)
    gated.run_to_gate()
    gated.wait_for_status(lambda status: status["reduces"]["completed"] == 1)
    [path] = list_staged_checksums(storage)
    content = storage.read_file(path)
    storage.delete_file(path)
    if damage == "corrupt":
        storage.write_file(path, content[8:] + content[:8])
    gated.run_to_success()
    assert len(gated.list_events("range_revoked")) == 1
    assert gated.count_starts("reduce") == RANGE_COUNT + 1
    cluster.run_command("verify", get_output_url(gated.job))


def test_checksums_replaced_before_their_version_is_read_are_recomputed(cluster, storage):
    job = create_job(storage, make_records(10_000), "--ranges", 1)
    gate = cluster.create_gate()
    [worker] = cluster.start(1, faults=f"{STAGING_RULE},{gate.make_rule('create.done')}")
    job_id = cluster.submit_job(job)
    worker.wait_for_fault("create.done")
    [path] = list_staged_checksums(storage)
    content = storage.read_file(path)
    storage.delete_file(path)
    storage.write_file(path, content[8:] + content[:8])
    gate.open()
    status = cluster.wait_for_job(job_id)
    check_output(job)
    cluster.run_command("verify", get_output_url(job))
    assert status["reduces"]["attempts"] == 2


def test_cleanup_keeps_the_checksum_files_of_a_moved_manifest(cluster, storage):
    job = create_job(storage, make_records(10_000), "--ranges", 3)
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("cleanup.delete"))
    cluster.start(1, faults=STAGING_RULE)
    job_id = cluster.submit_job(job)
    coordinator.wait_for_fault("cleanup.delete")
    coordinator.kill()
    assert len(read_manifest(job)["checksum_files"]) == 3
    manifest = storage.read_file("output/_manifest.json")
    storage.delete_file("output/_manifest.json")
    stale_path = list_staged_checksums(storage)[0] + ".stale"
    storage.write_file(stale_path, b"stale")
    coordinator.restart()
    cluster.wait_for_job(job_id)
    wait_until(lambda: stale_path not in storage.list_files(), "cleanup deletes the stale file")
    storage.write_file("output/_manifest.json", manifest)
    cluster.run_command("verify", get_output_url(job))
