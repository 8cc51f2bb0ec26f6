"""A state backup that precedes a job's publication. The manifest, not the backup, is the truth."""

import shutil

import pytest

import rangesort
from support.checker import check_output, get_output_versions, is_published, read_manifest
from support.commits import create_dataset_job, submit_job
from support.datasets import Dataset
from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import create_job, make_records

REPORTED_NAMES = ("state", "input_bytes", "omitted_files", "late_files", "input_warning")


@pytest.fixture
def coordinator(cluster):
    cluster.state_url = cluster.directory / "state"
    return cluster.start_coordinator()


def back_up_state(cluster, coordinator):
    coordinator.kill()
    shutil.rmtree(cluster.directory / "backup", ignore_errors=True)
    shutil.copytree(cluster.state_url, cluster.directory / "backup")
    coordinator.start()


def restore_state(cluster, coordinator, *options, faults=""):
    coordinator.kill()
    shutil.rmtree(cluster.state_url)
    shutil.copytree(cluster.directory / "backup", cluster.state_url)
    coordinator.command += options
    coordinator.start(faults)


def select_report(status):
    return {name: status[name] for name in REPORTED_NAMES}


def publish_after_backup(cluster, coordinator, state="prepared"):
    """The backup's job knows one of four files. Returns the job and its final status."""
    storage = cluster.storage
    records = make_records(4000)
    job = create_job(storage, records[:1000], "--max-bad-files", 1, "--ranges", 4, file_count=1)
    job_id = cluster.run_client("submit", "--detach", "--prepare", *job.get_options())["job_id"]
    if state == "running":
        back_up_state(cluster, coordinator)
    cluster.start(1)
    wait_until(lambda: cluster.get_status(job_id)["state"] == "prepared", "the job is prepared")
    if state == "prepared":
        back_up_state(cluster, coordinator)
    storage.write_file("input/second.dat", records[1000:].tobytes())
    storage.write_file("input/truncated.dat", make_records(10, seed=7).tobytes()[:-7])
    job = job.replace(records=records)
    status = cluster.run_job(job)
    assert len(status["omitted_files"]) == 1
    return job, status


@pytest.mark.all_storages
def test_repeated_command_is_answered_from_the_manifest(cluster, coordinator):
    job, published = publish_after_backup(cluster, coordinator)
    restore_state(cluster, coordinator)
    status = cluster.run_client("submit", *job.get_options(), "--expect-records", len(job.records))
    assert select_report(status) == select_report(published)
    check_output(job)


def test_repeated_command_refuses_other_content(cluster, coordinator):
    job, published = publish_after_backup(cluster, coordinator)
    restore_state(cluster, coordinator)
    cluster.storage.write_file("input/scans-000000.dat", make_records(1000, seed=9).tobytes())
    assert cluster.run_job(job, expected_status=2)["error"]["reason"] == "input_changed"
    assert select_report(cluster.get_status(published["job_id"])) == select_report(published)


@pytest.mark.parametrize("state", ["running", "prepared"])
def test_job_that_finds_its_manifest_reports_its_lists(cluster, coordinator, state):
    """The running job finds it when it starts, and the prepared one when it expires."""
    _, published = publish_after_backup(cluster, coordinator, state)
    restore_state(cluster, coordinator, "--retain-failed", "1s")
    job_id = published["job_id"]
    wait_until(lambda: cluster.get_status(job_id)["cleaned_up"], "the job is cleaned up")
    assert select_report(cluster.get_status(job_id)) == select_report(published)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
@pytest.mark.parametrize("action", ["cancel", "repeat"])
@pytest.mark.parametrize("state", ["prepared", "rejected"])
def test_files_of_a_moved_manifest_are_kept(cluster, storage, coordinator, state, action):
    if state == "prepared":
        job, _ = publish_after_backup(cluster, coordinator)
    else:
        job = create_job(storage, make_records(1000), "--ranges", 4)
        coordinator.restart("publish.manifest=enospc")
        cluster.start(1)
        assert cluster.run_job(job, expected_status=1)["error"]["code"] == "output_unwritable"
        back_up_state(cluster, coordinator)
        cluster.run_job(job)
    job_id = read_manifest(job)["job_id"]
    manifest = storage.read_file("output/_manifest.json")
    storage.delete_file("output/_manifest.json")
    versions = get_output_versions(job)
    restore_state(cluster, coordinator)
    if action == "cancel":
        assert cluster.run_client("cancel", job_id)["cleaned_up"]
    else:
        assert cluster.run_job(job)["cleaned_up"]
        check_output(job, is_cleaned_up=False)
    assert versions.items() <= get_output_versions(job).items()
    assert not any(path.endswith(".unfinished") for path in storage.list_files("output"))
    storage.write_file("output/_manifest.json", manifest)
    cluster.run_command("verify", storage.get_url("output"), "--output-only")


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_files_of_a_second_moved_manifest_survive_a_second_restore(cluster, storage, coordinator):
    cluster.start(1)
    job = create_job(storage, make_records(1000), "--ranges", 4)
    for _ in range(2):
        job_id = cluster.run_client("submit", "--prepare", *job.get_options())["job_id"]
        back_up_state(cluster, coordinator)
        cluster.run_job(job)
        storage.delete_file("output/_manifest.json")
        versions = get_output_versions(job)
        restore_state(cluster, coordinator)
    assert cluster.run_client("cancel", job_id)["cleaned_up"]
    assert get_output_versions(job) == versions


def sort_again_with_restored_state(cluster, coordinator, job_id):
    restore_state(cluster, coordinator)
    cluster.storage.delete_directory("output")
    job = create_job(cluster.storage, make_records(700, seed=7), file_count=1)
    assert cluster.run_job(job)["job_id"] == job_id


def publish_prepared_job(cluster, coordinator):
    """The backup has the job as prepared. Returns its id."""
    cluster.start(1)
    job = create_job(cluster.storage, make_records(1000), file_count=1)
    cluster.run_client("submit", "--prepare", *job.get_options())
    back_up_state(cluster, coordinator)
    return cluster.run_job(job)["job_id"]


def test_pinned_url_fails_once_a_restored_job_has_sorted_its_night_again(cluster, coordinator):
    job_id = publish_prepared_job(cluster, coordinator)
    listing = cluster.run_command("read", cluster.storage.get_url("output"), "--list-outputs")
    pinned_url = listing.stdout.decode().strip()
    cluster.run_command("read", pinned_url)
    sort_again_with_restored_state(cluster, coordinator, job_id)
    assert "was replaced" in cluster.run_command("read", pinned_url, expected_status=2).stderr
    with pytest.raises(ValueError, match="was replaced"):
        rangesort.SortedOutput(pinned_url)


@pytest.mark.parametrize("has_dataset", [False, True])
def test_restored_state_does_not_publish_a_job_that_was_cancelled_after_the_backup(
        cluster, coordinator, has_dataset):
    """Only the dataset's log, or else the operator, knows of the cancellation."""
    job = (create_dataset_job(cluster) if has_dataset
           else create_job(cluster.storage, make_records(1000)))
    job_id = submit_job(cluster, job)
    back_up_state(cluster, coordinator)
    assert cluster.run_client("cancel", job_id)["state"] == "cancelled"
    cluster.start(1)
    restore_state(cluster, coordinator, *[] if has_dataset else ["--restored"])
    error = cluster.wait_for_job(job_id, expected_status=1)["error"]
    assert error["code"] == ("transaction_aborted" if has_dataset else "state_restored")
    assert not is_published(job)
    if has_dataset:
        Dataset(cluster).run_sync()
    else:
        cluster.run_job(job)
    assert check_output(job)["job_id"] == job_id


def test_restored_option_outlasts_an_epoch_that_a_worker_ends_at_once(cluster, coordinator):
    """The election and the worker's first message are handled in one iteration, so the records of
    that epoch are never written."""
    job_id = cluster.submit_job(create_job(cluster.storage, make_records(1000)))
    back_up_state(cluster, coordinator)
    coordinator.restart()
    cluster.sync_state_log()
    coordinator.restart()
    [worker] = cluster.start(1, faults=cluster.create_gate().make_rule("map.start"))
    worker.wait_for_fault("map.start")
    gate = cluster.create_gate()
    restore_state(cluster, coordinator, "--restored", faults=(
        f"{gate.make_rule('coordinator.loop_start')},coordinator.frame_queued=sleep:0,"
        "coordinator.lease=sleep:0"))
    for point in ("coordinator.loop_start", "coordinator.frame_queued", "coordinator.lease"):
        coordinator.wait_for_fault(point)
    gate.open()
    coordinator.wait_for_log("worker has seen a higher epoch")
    cluster.wait_for_workers()
    status = cluster.get_status(job_id)
    assert status["state"] == "failed" and status["error"]["code"] == "state_restored"


@pytest.mark.parametrize("state", ["committed", "deleted"])
def test_restored_job_of_a_committed_transaction_sorts_nothing_again(cluster, coordinator, state):
    job = create_dataset_job(cluster)
    job_id = submit_job(cluster, job)
    back_up_state(cluster, coordinator)
    cluster.start(1)
    cluster.wait_for_job(job_id)
    version = Dataset(cluster).get_version()
    if state == "deleted":
        cluster.storage.delete_directory(job.output)
    restore_state(cluster, coordinator)
    status = cluster.wait_for_job(job_id, expected_status=None)
    assert status["state"] == ("failed" if state == "deleted" else "succeeded")
    assert is_published(job) == (state == "committed")
    assert Dataset(cluster).get_version() == version


@pytest.mark.parametrize("worker_joins", ["before", "after"])
def test_worker_reveals_a_cancellation_that_the_restored_state_lacks(
        cluster, coordinator, worker_joins):
    """The worker joins before or after the cancellation, and --restored is not given."""
    job = create_job(cluster.storage, make_records(1000))
    gate = cluster.create_gate()
    if worker_joins == "before":
        worker = cluster.start_worker(faults=gate.make_rule("output.write"))
    job_id = submit_job(cluster, job)
    if worker_joins == "before":
        worker.wait_for_fault("output.write")
    back_up_state(cluster, coordinator)
    assert cluster.run_client("cancel", job_id)["state"] == "cancelled"
    gate.open()
    if worker_joins == "after":
        cluster.start(1)
    cluster.run_job(job.replace(output="other"))  # So the worker has got all earlier messages.
    restore_state(cluster, coordinator)
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == "state_restored"
    assert not is_published(job)

    # The worker repeats that cancellation to the next leader, although the job was submitted since.
    cluster.workers[0].pause()
    assert submit_job(cluster, job) == job_id
    coordinator.restart()
    cluster.workers[0].resume()
    cluster.wait_for_job(job_id)
    check_output(job)


def test_cancel_does_not_take_an_unreadable_manifest_for_absent(cluster, coordinator):
    job_id = publish_prepared_job(cluster, coordinator)
    restore_state(cluster, coordinator)
    manifest = cluster.storage.read_file("output/_manifest.json")
    cluster.storage.write_file("output/_manifest.json", manifest[:-20])
    assert "may be published" in cluster.run_command(
        "cancel", job_id, *cluster.get_coordinator_option(), expected_status=1).stderr
    assert cluster.get_status(job_id)["state"] == "prepared"
    cluster.storage.write_file("output/_manifest.json", manifest)
    assert cluster.run_client("cancel", job_id, expected_status=1)["state"] == "succeeded"


@mark_known_bug(801)
def test_restore_that_no_worker_survives_publishes_no_cancelled_job(cluster, coordinator):
    job = create_job(cluster.storage, make_records(1000))
    job_id = submit_job(cluster, job)
    back_up_state(cluster, coordinator)
    assert cluster.run_client("cancel", job_id)["state"] == "cancelled"
    restore_state(cluster, coordinator)
    cluster.start(1)
    cluster.wait_for_job(job_id, expected_status=None)
    with expect_bug():
        assert not is_published(job)
