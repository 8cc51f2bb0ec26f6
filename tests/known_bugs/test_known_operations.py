"""Open bugs of restored state, alerts, start-up checks and the staging directory."""

import shutil

from support.checker import is_published
from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job, make_records


@mark_known_bug(134)
def test_restored_state_does_not_publish_a_job_that_was_cancelled_after_the_backup(cluster):
    coordinator = cluster.start_coordinator()
    job = create_job(cluster.storage, make_records(1000))
    job_id = cluster.submit_job(job)
    state_directory, backup_directory = cluster.storage.root / "state", cluster.directory / "backup"
    coordinator.kill()
    shutil.copytree(state_directory, backup_directory)
    coordinator.start()
    assert cluster.run_client("cancel", job_id)["state"] == "cancelled"
    cluster.start(1)
    coordinator.kill()
    shutil.rmtree(state_directory)
    shutil.copytree(backup_directory, state_directory)
    coordinator.start()
    cluster.wait_for_job(job_id, expected_status=None)
    with expect_bug():
        assert not is_published(job)
