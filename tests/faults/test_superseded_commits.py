"""A commit that is overtaken: by a change of its own job, or of the outputs that it excludes."""

import pytest

from support.checker import check_no_output, check_output
from support.commits import create_late_job, pause_leader_in_publication, sort_locally
from support.gated_job import GatedJob
from support.records import Job, create_job, make_records


def resume_publication(leader):
    leader.resume()
    leader.wait_for_fault("publish.done")


def fail_on_foreign_file(cluster, job):
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.manifest")
    cluster.storage.write_file("output/README", b"written by another program")
    cluster.start_coordinator()
    error = cluster.wait_for_job(job_id, expected_status=None)["error"]
    assert "holds data that this job did not write" in error["message"]
    cluster.storage.delete_file("output/README")
    return leader, job_id, error


@pytest.mark.all_storages
def test_commit_that_an_old_leader_can_publish_takes_no_other_input(cluster, storage):
    job = create_job(storage, make_records(1000), file_count=1)
    leader, job_id, error = fail_on_foreign_file(cluster, job)
    storage.write_file("input/scans-000000.dat", make_records(1500, seed=7).tobytes())
    cluster.run_client("submit", "--detach", *job.get_options(), "--expect-records", 1500,
                       expected_status=2)
    assert error["code"] == "commit_unknown"
    cluster.run_client("cancel", job_id, expected_status=1)
    resume_publication(leader)
    assert cluster.run_job(job, expected_status=2)["error"]["reason"] == "input_changed"
    assert cluster.wait_for_job(job_id)["input_bytes"] == job.records.size
    check_output(job, is_cleaned_up=False)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_repeated_command_publishes_the_decided_commit_and_compares_it(cluster, is_deleted):
    job = create_job(cluster.storage, make_records(1000))
    leader, _, _ = fail_on_foreign_file(cluster, job)
    leader.kill()
    if is_deleted:
        cluster.storage.delete_file("input/scans-000001.dat")
    cluster.start(1)
    status = cluster.run_job(job, expected_status=1 if is_deleted else 0)
    assert not is_deleted or status["error"]["reason"] == "input_changed"
    check_output(job)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_stale_manifest_that_lists_a_revoked_range_fails_the_job(cluster, storage):
    job = create_job(storage, make_records(1000), "--ranges", 4)
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.manifest")
    storage.delete_file(max(path for path in storage.list_files("output") if "/part-" in path))
    cluster.start_coordinator()
    cluster.wait_for_events(job_id, "range_revoked")
    resume_publication(leader)
    cluster.start(1)
    error = cluster.wait_for_job(job_id, expected_status=1)["error"]
    assert error["code"] == "output_exists" and "another commit of this job" in error["message"]

    storage.delete_file("output/_manifest.json")
    assert cluster.run_job(job)["reduces"]["reruns"] == 1
    check_output(job, is_cleaned_up=False)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_old_leader_writes_no_manifest_into_a_deleted_output(cluster, storage):
    job = create_job(storage, make_records(1000))
    leader, job_id = pause_leader_in_publication(cluster, job, "publish.manifest")
    cluster.start_coordinator()
    cluster.wait_for_job(job_id)
    storage.delete_directory("output")
    leader.resume()
    assert leader.terminate() == 0  # It first finishes its storage operations.
    assert storage.list_files("output") == []


def start_late_job(cluster):
    """Returns the job of the output `night`, and a gated late job that has sealed its input."""
    night = create_job(cluster.storage, make_records(1000), output="night")
    sort_locally(cluster, night)
    records = make_records(1000, seed=7)
    cluster.storage.write_file("input/late.dat", records.tobytes())
    late = GatedJob(cluster, job=Job(
        cluster.storage, records, output="night-late-1",
        options=("--ranges", 8, "--exclude-sorted", cluster.storage.get_url("night"))))
    late.add_workers(1)
    late.run_to_gate()
    return night, late


@pytest.mark.parametrize("change", ["deleted", "sorted_again", "withdrawn"])
def test_late_job_fails_once_its_night_is_superseded(cluster, storage, change):
    night, late = start_late_job(cluster)
    storage.delete_directory("night")
    if change == "withdrawn":
        storage.delete_file("input/late.dat")
    if change != "deleted":
        sort_locally(cluster, night)
    error = late.run_to_failure()
    assert (error["code"], error["path"]) == ("input_changed", storage.get_url("night"))
    cluster.run_job(late.job, expected_status=2)
    cluster.run_client("cancel", late.job_id)
    check_no_output(late.job)


def test_late_job_fails_if_its_night_is_deleted_while_its_decision_waits(cluster, storage):
    log_gate = cluster.create_gate()
    log_gate.open()
    leader = cluster.start_coordinator(faults=log_gate.make_rule("create.write"))
    _, late = start_late_job(cluster)
    cluster.sync_state_log()
    log_gate.close()
    late.gate.open()
    late.wait_for_status(lambda status: status["phase_seconds"].get("commit", 0) > 4)
    assert leader.count_faults("create.write", "block") > 0
    storage.delete_directory("night")
    log_gate.open()
    assert late.run_to_failure()["code"] == "input_changed"
    cluster.run_client("cancel", late.job_id)


@pytest.mark.parametrize("point", ["publish.start", "publish.manifest"])
def test_old_leader_does_not_publish_a_superseded_job(cluster, storage, point):
    late = create_late_job(cluster)
    leader, job_id = pause_leader_in_publication(cluster, late, point)
    storage.delete_directory("night")
    cluster.start_coordinator()
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == "input_changed"
    leader.resume()
    assert leader.terminate() == 0  # It first finishes its storage operations.
    check_no_output(late)
    assert cluster.run_client("cancel", job_id)["cleaned_up"]
    assert storage.list_files(late.output) == []


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_successor_deletes_no_file_of_a_late_output_whose_manifest_was_moved(cluster, storage):
    late = create_late_job(cluster)
    cluster.reserve_standby_address()
    leader = cluster.start_coordinator(faults="publish.done=stop@1")
    cluster.start(1)
    job_id = cluster.submit_job(late)
    leader.wait_for_pause()
    leader.kill()
    manifests = {path: storage.read_file(path)
                 for path in ("night/_manifest.json", "night-late-1/_manifest.json")}
    for path in manifests:
        storage.delete_file(path)
    cluster.start_coordinator()
    cluster.wait_for_job(job_id, expected_status=None)
    cluster.run_client("cancel", job_id, expected_status=None)
    cluster.wait_for_status(job_id, lambda status: status["cleaned_up"])
    for path, content in manifests.items():
        storage.write_file(path, content)
    check_output(late, is_cleaned_up=False)


@pytest.mark.all_storages
def test_decided_late_job_fails_if_its_files_were_deleted_with_its_night(cluster, storage):
    late = create_late_job(cluster)
    leader, job_id = pause_leader_in_publication(cluster, late, "publish.start")
    leader.kill()
    for path in storage.list_files(""):
        if "night" in path:
            storage.delete_file(path)
    cluster.start_coordinator()
    cluster.start(1)
    assert cluster.wait_for_job(job_id, expected_status=1)["error"]["code"] == "input_changed"
    assert cluster.run_client("cancel", job_id)["cleaned_up"]
    assert storage.list_files(late.output) == []


@pytest.mark.all_storages
def test_unreadable_exclusion_discards_no_decided_range(cluster, storage):
    late = create_late_job(cluster)
    leader, job_id = pause_leader_in_publication(cluster, late, "publish.start")
    leader.kill()
    manifest = storage.read_file("night/_manifest.json")
    storage.write_file("night/_manifest.json", b"{")
    cluster.start_coordinator()
    error = cluster.wait_for_job(job_id, expected_status=3)["error"]
    assert error["code"] == "commit_unknown" and "night/_manifest.json" in error["message"]
    check_no_output(late)
    storage.write_file("night/_manifest.json", manifest)
    cluster.start(1)
    status = cluster.run_job(late)
    assert (status["job_id"], status["reduces"]["reruns"]) == (job_id, 0)
    assert "warning" not in cluster.run_command("read", storage.get_url(late.output)).stderr
    check_output(late, is_cleaned_up=False)


def test_job_whose_unreadable_exclusion_is_deleted_can_be_cancelled(cluster, storage):
    late = create_late_job(cluster)
    leader, job_id = pause_leader_in_publication(cluster, late, "publish.start")
    leader.kill()
    storage.write_file("night/_manifest.json", b"{")
    cluster.start_coordinator()
    cluster.wait_for_job(job_id, expected_status=3)
    cluster.start(1)
    storage.delete_directory("night")
    status = cluster.run_client("wait", "--resume-commit", job_id, expected_status=1)
    assert status["error"]["code"] == "input_changed"
    assert cluster.run_client("cancel", job_id)["cleaned_up"]
    check_no_output(late)


def test_late_job_keeps_its_ranges_if_the_new_night_lacks_its_files(cluster, storage):
    night, late = start_late_job(cluster)
    storage.delete_directory("night")
    sort_locally(cluster, night.replace(options=("--exclude", "late.dat")))
    late.run_to_failure()
    late.check_repeated_work(late.resume_to_success())


def test_late_job_fails_if_another_late_output_has_taken_its_file(cluster, storage):
    _, late = start_late_job(cluster)
    sort_locally(cluster, late.job.replace(output="night-late-2"))
    error = late.run_to_failure()
    assert (error["code"], error["path"]) == ("input_changed", storage.get_url("input/late.dat"))


def test_late_job_fails_once_an_earlier_late_output_is_deleted(cluster, storage):
    """--exclude-sorted covers that output without naming it."""
    night = create_job(storage, make_records(1000), output="night")
    sort_locally(cluster, night)
    options = ("--ranges", 8, "--exclude-sorted", storage.get_url("night"))
    storage.write_file("input/first.dat", make_records(100, seed=5).tobytes())
    sort_locally(cluster, night.replace(output="night-late-1", options=options))
    storage.write_file("input/second.dat", make_records(1000, seed=7).tobytes())
    late = GatedJob(cluster, job=night.replace(output="night-late-2", options=options))
    late.add_workers(1)
    late.run_to_gate()
    storage.delete_directory("night-late-1")
    assert late.run_to_failure()["path"] == storage.get_url("night-late-1")
