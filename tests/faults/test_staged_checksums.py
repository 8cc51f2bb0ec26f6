"""Block checksums on their way from the reducers to the published output."""

import pytest

from support.checker import read_manifest
from support.gated_job import RANGE_COUNT, GatedJob
from support.outputs import get_output_url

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
    assert set(list_staged_checksums(storage)) <= {
        f"{gated.job.output}/{entry['path']}" for entry in read_manifest(gated.job)["checksum_files"]}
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
