"""Coordinators that crash, pause, or lose their state, at each step of logging and publishing."""

import json
import time

import pytest

from support.checker import (check_no_output, check_output, get_output_versions, is_published,
                             list_leftovers)
from support.gated_job import TRACE_RULES, GatedJob
from support.namespace import Namespace
from support.process import wait_until
from support.storage import parametrize_points

LOG_POINTS = [f"coordinator.{moment}_log.{record}"
              for record in ("job", "plan", "partitioning", "ranges", "acceptance", "commit",
                             "success", "cleanup")
              for moment in ("before", "after")]
PUBLISH_POINTS = ["publish.start", "publish.metadata", "publish.manifest", "publish.done",
                  "cleanup.delete"]
POSIX_PUBLISH_POINTS = ["publish.link", "publish.sync_directory", "publish.rename",
                        "publish.sync_parent"]
WORKER_RECONNECT_TIMEOUT_SECONDS = 4


def start_submit(cluster, job):
    return cluster.start_process("submit", *cluster.get_coordinator_option(), "--json",
                                 *job.get_options())


def wait_for_final_status(client):
    assert client.wait_for_exit() == 0
    return json.loads(client.stdout_path.read_text())


@parametrize_points(LOG_POINTS + PUBLISH_POINTS, POSIX_PUBLISH_POINTS)
def test_crash_at_each_step_repeats_no_task(cluster, point):
    coordinator = cluster.start_coordinator(faults=f"{point}=kill")
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.gate.open()
    client = start_submit(cluster, gated.job)
    coordinator.wait_for_kill(point)
    if is_published(gated.job):
        check_output(gated.job, is_cleaned_up=False)
    else:
        check_no_output(gated.job)
        assert client.is_running()
    coordinator.start()
    status = wait_for_final_status(client)
    assert check_output(gated.job)["job_id"] == status["job_id"]
    gated.check_repeated_work(status)
    assert len(cluster.run_client("status")["jobs"]) == 1
    gated.wait_for_empty_scratch()


@parametrize_points(["coordinator.before_log.epoch", "coordinator.after_log.epoch",
                     "coordinator.after_append"],
                    ["create.write", "create.link", "create.sync_directory", "create.done"])
def test_second_crash_during_recovery(cluster, point):
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_gate()
    [coordinator] = cluster.coordinators
    coordinator.restart(f"{point}=kill").wait_for_kill(point)
    coordinator.start()
    gated.check_repeated_work(gated.run_to_success())


@pytest.mark.all_storages
def test_tasks_finish_while_the_coordinator_is_down(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(3, faults="reduce.done=sleep:0")
    started_count = gated.run_to_gate()["reduces"]["attempts"]
    [coordinator] = cluster.coordinators
    coordinator.kill()
    gated.gate.open()
    wait_until(lambda: cluster.count_faults("reduce.done") == started_count, "reducers finish")
    coordinator.start()
    gated.check_repeated_work(gated.run_to_success())


@pytest.mark.all_storages
def test_worker_is_lost_while_the_coordinator_is_down(cluster):
    gated = GatedJob(cluster)
    victim, *_ = gated.add_workers(3)
    gated.run_to_gate()
    lost_run_count = gated.count_runs([victim])
    [coordinator] = cluster.coordinators
    coordinator.kill()
    victim.destroy()
    coordinator.start()
    status = gated.run_to_success()
    assert status["maps"]["reruns"] == lost_run_count
    assert status["workers"] == {"alive": 2, "lost": 1}


@pytest.mark.all_storages
def test_every_process_is_killed_and_restarted(cluster):
    gated = GatedJob(cluster)
    workers = gated.add_workers(3)
    gated.run_to_gate()
    [coordinator] = cluster.coordinators
    coordinator.kill()
    for worker in workers:
        worker.restart(TRACE_RULES)
    coordinator.start()
    status = gated.run_to_success()
    assert gated.count_starts("map") == status["maps"]["total"]
    assert len(gated.list_events("runs_adopted")) == 3


@parametrize_points([f"coordinator.{moment}_log.{record}" for moment in ("before", "after")
                     for record in ("job", "acceptance", "commit")])
def test_failed_log_append_is_retried(cluster, point):
    coordinator = cluster.start_coordinator(faults=f"{point}=eio@1")
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.check_repeated_work(gated.run_to_success())
    assert coordinator.count_faults(point) == 1


def test_full_state_disk_blocks_the_job_until_there_is_space(cluster):
    namespace = cluster.enter_context(Namespace("mount"))
    mount_point = cluster.directory / "state-disk"
    namespace.mount_tmpfs(mount_point, 2**22)
    cluster.state_url = mount_point / "state"
    cluster.start_coordinator(prefix=namespace.prefix)
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_gate()
    with pytest.raises(OSError, match="No space left on device"):
        namespace.resolve_path(mount_point / "filler").write_bytes(bytes(2**22))
    gated.gate.open()
    gated.wait_for_status(
        lambda status: status["reduces"]["completed"] == status["reduces"]["total"]
        and "No space left on device" in str(status["blocked_reason"]))
    check_no_output(gated.job)
    namespace.resize_tmpfs(mount_point, 2**23)
    gated.check_repeated_work(gated.run_to_success())


@pytest.mark.all_storages
def test_standby_takes_over_from_a_killed_leader(cluster):
    cluster.reserve_standby_address()
    gated = GatedJob(cluster)
    gated.add_workers(3)
    cluster.start_coordinator("--standby")
    gated.run_to_gate()
    cluster.coordinators[0].kill()
    gated.check_repeated_work(gated.run_to_success())
    assert len(gated.list_events("coordinator_started")) == 1


@parametrize_points(["coordinator.before_log.acceptance", "coordinator.before_log.commit",
                     "coordinator.after_log.commit", *PUBLISH_POINTS],
                    ["publish.link", "publish.rename"])
def test_paused_leader_changes_nothing_after_a_takeover(cluster, point):
    cluster.reserve_standby_address()
    old_leader = cluster.start_coordinator(faults=f"{point}=stop@1")
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.gate.open()
    gated.submit()
    old_leader.wait_for_pause()
    cluster.start_coordinator("--standby")
    gated.check_repeated_work(gated.run_to_success())
    versions = get_output_versions(gated.job)
    old_leader.resume()
    old_leader.wait_for_log("became standby")
    # Its exit shows that its storage operations have ended.
    assert old_leader.terminate() == 0
    assert get_output_versions(gated.job) == versions
    check_output(gated.job)
    assert cluster.get_status(gated.job_id)["state"] == "succeeded"


def test_paused_coordinator_does_not_blame_its_workers(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(3)
    gated.run_to_gate()
    [coordinator] = cluster.coordinators
    coordinator.pause()
    gated.gate.open()
    time.sleep(WORKER_RECONNECT_TIMEOUT_SECONDS + 2)
    coordinator.resume()
    status = gated.run_to_success()
    gated.check_repeated_work(status)
    assert status["workers"]["lost"] == 0


def read_state(storage):
    return {path: storage.read_file(path) for path in storage.list_files("state")}


def restart_with_state(coordinator, storage, files):
    if storage.name == "s3":
        # After SIGKILL, the store could complete a PUT of the old log within the new one.
        assert coordinator.terminate() == 0
    else:
        coordinator.kill()
    storage.delete_directory("state")
    for path, content in files.items():
        storage.write_file(path, content)
    coordinator.start()


@pytest.mark.all_storages
def test_state_restored_from_before_the_commit_keeps_the_output(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_gate()
    [coordinator] = cluster.coordinators
    coordinator.kill()
    backup = read_state(cluster.storage)
    coordinator.start()
    gated.run_to_success()
    versions = get_output_versions(gated.job)
    restart_with_state(coordinator, cluster.storage, backup)
    cluster.wait_for_workers()
    gated.check_repeated_work(gated.run_to_success())
    assert get_output_versions(gated.job) == versions


@pytest.mark.all_storages
def test_cancellation_fails_if_restored_state_missed_the_commit(cluster):
    coordinator = cluster.start_coordinator(faults="publish.start=enospc")
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_failure()
    coordinator.kill()
    backup = read_state(cluster.storage)
    coordinator.start()
    gated.resume_to_success()
    restart_with_state(coordinator, cluster.storage, backup)
    assert cluster.get_status(gated.job_id)["state"] == "failed"
    assert cluster.run_client("cancel", gated.job_id, expected_status=1)["state"] == "succeeded"
    check_output(gated.job)


@pytest.mark.all_storages
def test_waiting_submit_survives_the_loss_of_all_state(cluster):
    gated = GatedJob(cluster)
    worker, _ = gated.add_workers(2)
    client = start_submit(cluster, gated.job)
    worker.wait_for_fault("reduce.start", "block")
    restart_with_state(cluster.coordinators[0], cluster.storage, {})
    gated.gate.open()
    job_id = wait_for_final_status(client)["job_id"]
    # No log record rules out the files of the forgotten job, so they stay.
    assert check_output(gated.job, is_cleaned_up=False)["job_id"] == job_id
    assert not any(job_id in path for path in list_leftovers(gated.job))


def test_leader_continues_when_its_state_directory_returns(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_gate()
    state_path = cluster.storage.root / "state"
    moved_path = state_path.rename(cluster.storage.root / "unmounted")
    cluster.coordinators[0].wait_for_log("the state log is absent")
    moved_path.rename(state_path)
    gated.check_repeated_work(gated.run_to_success())
    assert "became standby" not in cluster.read_logs()


@pytest.mark.parametrize("survivor_index", [0, 1], ids=["leader", "standby"])
def test_leader_does_not_append_to_a_log_that_replaced_its_deleted_one(cluster, survivor_index):
    """A standby that has read the deleted log starts no other, so a new coordinator does. Each
    of the two earlier coordinators must be able to continue that log."""
    for _ in range(2):
        cluster.reserve_standby_address()
    gated = GatedJob(cluster)
    worker, _ = gated.add_workers(2)
    standby = cluster.start_coordinator("--standby")
    client = start_submit(cluster, gated.job)
    worker.wait_for_fault("reduce.start", "block")
    state_path = cluster.storage.root / "state"
    state_path.rename(cluster.storage.root / "deleted")
    standby.wait_for_log("the state log is absent")
    assert not state_path.exists() and "became leader" not in standby.read_log()
    successor = cluster.start_coordinator()
    cluster.coordinators[0].wait_for_log("became standby: .*another state log")
    gated.gate.open()
    job_id = wait_for_final_status(client)["job_id"]
    assert check_output(gated.job, is_cleaned_up=False)["job_id"] == job_id
    cluster.coordinators[1 - survivor_index].kill()
    successor.kill()
    assert cluster.run_client("status", job_id, "--connect-timeout", "3m")["state"] == "succeeded"


@pytest.mark.parametrize("moves", ["running", "logged", "unlogged"])
def test_drain_survives_a_crash_and_ends_with_the_worker_process(cluster, moves):
    log_gate, map_gate = cluster.create_gate(), cluster.create_gate()
    log_gate.open()
    map_gate.open()
    coordinator = cluster.start_coordinator(faults=log_gate.make_rule("coordinator.before_append"))
    gated = GatedJob(cluster)
    workers = gated.add_workers(2, faults=map_gate.make_rule("map.start"))
    map_count = gated.run_to_gate()["maps"]["total"]
    other_worker, worker = sorted(workers, key=lambda holder: gated.count_runs([holder]))
    moved_run_count = gated.count_runs([worker])
    map_gate.close()
    cluster.run_client("drain", cluster.get_worker_status(worker)["worker_id"])
    start_count = worker.count_faults("reduce.start")
    rerun_count = gated.wait_for_status(lambda status: status["maps"]["reruns"])["maps"]["reruns"]
    assert rerun_count < moved_run_count
    wait_until(lambda: gated.count_starts("map") == map_count + rerun_count, "the moves start")
    cluster.sync_state_log()
    if moves == "unlogged":
        log_gate.close()
    if moves != "running":
        map_gate.open()
        wait_until(lambda: gated.count_starts("map") == map_count + moved_run_count,
                   "every move starts")
    if moves == "logged":
        wait_until(lambda: gated.count_runs([other_worker]) == map_count, "every move finishes")
        cluster.sync_state_log()
    coordinator.restart()
    cluster.wait_for_events(gated.job_id, "coordinator_started")
    map_gate.open()

    status = gated.run_to_success()
    assert gated.count_starts("map") == map_count + moved_run_count
    # The status omits the starts that the crash kept from the log.
    assert status["maps"]["reruns"] == (rerun_count if moves == "unlogged" else moved_run_count)
    assert status["reduces"]["reruns"] == 0
    assert gated.count_starts("reduce") == status["reduces"]["total"]
    assert worker.count_faults("reduce.start") == start_count
    assert worker.wait_for_exit() == 0
    worker.start()
    cluster.wait_for_workers()
    assert cluster.get_worker_status(worker)["state"] == "alive"


@pytest.mark.all_storages
def test_cancellation_survives_a_crash(cluster):
    gated = GatedJob(cluster)
    gated.add_workers(2)
    gated.run_to_gate()
    cluster.run_client("cancel", gated.job_id)
    cluster.coordinators[0].restart()
    gated.gate.open()
    assert cluster.wait_for_job(gated.job_id, expected_status=1)["state"] == "cancelled"
    gated.wait_for_empty_scratch()
    check_no_output(gated.job)


@pytest.mark.all_storages
def test_cancellation_is_refused_after_the_commit_record(cluster):
    gated = GatedJob(cluster, "publish.start", 1)
    coordinator = cluster.start_coordinator(faults=gated.faults)
    gated.add_workers(2)
    gated.submit()
    coordinator.wait_for_fault("publish.start")
    result = cluster.run_command("cancel", *cluster.get_coordinator_option(), gated.job_id,
                                 expected_status=None)
    assert result.returncode != 0 and "committed" in result.stderr
    gated.run_to_success()
