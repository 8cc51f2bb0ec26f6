"""Bug 182: a restored state gives a second output the job id of a deleted one."""

import shutil

from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job, make_records


@mark_known_bug(182)
def test_pinned_url_fails_once_a_restored_job_has_sorted_its_night_again(cluster, storage):
    cluster.state_url = cluster.directory / "state"
    coordinator = cluster.start_coordinator()
    cluster.start(1)
    job = create_job(storage, make_records(1000), file_count=1)
    cluster.run_client("submit", "--prepare", *job.get_options())
    coordinator.kill()
    shutil.copytree(cluster.state_url, cluster.directory / "backup")
    coordinator.start()
    cluster.run_job(job)
    listing = cluster.run_command("read", storage.get_url(job.output), "--list-outputs")
    pinned_url = listing.stdout.decode().strip()
    cluster.run_command("read", pinned_url)

    coordinator.kill()
    shutil.rmtree(cluster.state_url)
    shutil.copytree(cluster.directory / "backup", cluster.state_url)
    coordinator.start()
    storage.delete_directory(job.output)
    cluster.run_job(create_job(storage, make_records(700, seed=7), file_count=1))
    result = cluster.run_command("read", pinned_url, expected_status=None)
    with expect_bug():
        assert result.returncode != 0
