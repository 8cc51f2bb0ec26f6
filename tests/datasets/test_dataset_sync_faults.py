"""A sync that is killed, paused or overtaken at each step still commits each file once."""

import os

import numpy as np
import pytest

from support.cluster import Cluster
from support.datasets import REBUILD, Dataset, make_scans
from support.nightly import start_nightly
from support.pending_files import count_records, list_pending_files, run_step
from support.process import wait_until
from support.records import KEY

FIRST, SECOND = "2027-03-01", "2027-03-02"
REPLACE = ("--changed-files", "replace")
SHORT_LEASE = {"RANGESORT_LEASE_TIMEOUT": "1ms"}


@pytest.fixture
def other(cluster, tmp_path):
    """The dataset of `cluster`, as a second cluster writes it."""
    with Cluster(tmp_path / "other", cluster.storage) as created:
        created.state_url = cluster.storage.get_url("other-state")
        created.start(1)
        yield Dataset(created)
    created.check_no_crash()


def start_blocked_sync(dataset, point, *options):
    """Returns a sync whose coordinator or worker is blocked at `point`, and the gate."""
    cluster = dataset.cluster
    gate = cluster.create_gate()
    for process in cluster.processes:
        process.restart(gate.make_rule(point))
    cluster.wait_for_workers()
    sync = dataset.start_sync(*options)
    wait_until(lambda: cluster.count_faults(point, "block"), f"a process reaches point={point}")
    return sync, gate


@pytest.mark.all_storages
@pytest.mark.parametrize("point",
                         ["dataset.after_configure", "sync.planned", "dataset.after_begin"])
def test_killed_sync_is_continued(cluster, point):
    cluster.start(1)
    dataset = Dataset(cluster)
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.start_sync(faults=f"{point}=kill").wait_for_kill(point)
    dataset.run_sync()
    dataset.check_records([records])
    assert dataset.list_outputs() == [FIRST]


@pytest.mark.all_storages
@pytest.mark.parametrize("point", [f"dataset.{time}_{change}" for time in ("before", "after")
                                   for change in ("claim", "renew", "commit")])
def test_correction_survives_a_killed_coordinator_and_client(cluster, point):
    cluster.start(1)
    dataset = Dataset(cluster)
    old_parts = [dataset.deliver_file(f"{FIRST}/{name}.dat") for name in "ab"]
    dataset.run_sync()
    new_parts = [old_parts[1], dataset.deliver_file(f"{FIRST}/a.dat")]
    dataset.deliver_file(f"{FIRST}/copy.dat", new_parts[1])
    coordinator = cluster.coordinators[0].restart(f"{point}=kill")
    sync = dataset.start_sync(*REPLACE)
    coordinator.wait_for_kill(point)
    sync.kill()
    dataset.check_records(new_parts if point == "dataset.after_commit" else old_parts)
    coordinator.start()
    dataset.run_sync()
    dataset.check_records(new_parts)
    assert dataset.list_outputs() == [FIRST, f"{FIRST}-revision-1"]


def test_killed_local_sync_continues_its_own_transaction(cluster):
    dataset = Dataset(cluster)
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    gate = cluster.create_gate()
    sync = dataset.start_sync(faults=gate.make_rule("dataset.before_renew"))
    wait_until(lambda: b"claim" in dataset.run_command("history", expected_status=None).stdout,
               "the job has claimed its file")
    sync.kill()
    dataset.run_sync()
    dataset.check_records([records])
    assert dataset.run_command("history").stdout.count(b"begin") == 1


def test_local_sync_that_is_interrupted_holds_back_no_other_cluster(cluster, other):
    dataset = Dataset(cluster)
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    gate = cluster.create_gate()
    sync = dataset.start_sync(faults=gate.make_rule("map.start"))
    sync.wait_for_log("map +0%")
    assert sync.terminate() == 3
    other.run_sync()
    dataset.check_records([records])


def test_nightly_command_reads_a_piped_input_list_in_each_attempt(cluster, tmp_path):
    dataset = Dataset(cluster)
    parts = [dataset.deliver_file(path) for path in (f"{FIRST}/a.dat", "listed.dat")]
    pipe_path = tmp_path / "list"
    os.mkfifo(pipe_path)
    gate = cluster.create_gate()
    cluster.start(1, faults=gate.make_rule("map.start"))
    job = dataset.make_nightly_job(FIRST, "--input-list", pipe_path, "--timeout", "1s")
    nightly = start_nightly(cluster, job, RANGESORT_NIGHTLY_RETRY_SECONDS="0",
                            RANGESORT_NIGHTLY_ATTEMPTS="1000")
    pipe_path.write_text(dataset.get_file_url("listed.dat"))
    nightly.wait_for_log("after attempt 1 ")
    gate.open()
    assert nightly.wait_for_exit() == 0
    dataset.check_records(parts)


@pytest.mark.parametrize("has_sync", [False, True])
def test_interrupted_withdrawal_is_finished_only_by_its_own_command(cluster, has_sync):
    cluster.start(1)
    dataset = Dataset(cluster)
    parts = [dataset.deliver_file(f"{FIRST}/{name}.dat") for name in "ab"]
    dataset.run_sync()
    cluster.start_process(
        "dataset", "withdraw", dataset.url, "--file", dataset.get_file_url(f"{FIRST}/a.dat"),
        *dataset.get_cluster_options(), faults="dataset.after_begin=kill"
    ).wait_for_kill("dataset.after_begin")
    if has_sync:
        assert "ending the unfinished correction or withdrawal" in dataset.run_sync().stderr
        assert dataset.check_records(parts, "--strict") == ""
    dataset.withdraw_file(f"{FIRST}/a.dat")
    assert dataset.check_records(parts[1:], "--strict") == ""


@pytest.mark.all_storages
@pytest.mark.parametrize("point", ["map.start", "reduce.start", "publish.start"])
def test_other_cluster_takes_over_only_after_the_lease(cluster, other, point):
    cluster.start(1)
    dataset = Dataset(cluster)
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    sync, gate = start_blocked_sync(dataset, point)
    assert "open transaction" in other.run_sync(expected_status=3).stderr
    sync.pause()
    other.run_sync(environment=SHORT_LEASE)
    gate.open()
    sync.resume()
    assert sync.wait_for_exit() == 0
    dataset.check_records([records])
    assert dataset.list_outputs() == [FIRST]


@pytest.mark.parametrize("is_grown", [False, True])
def test_claimed_content_is_pending_until_its_transaction_ends(cluster, other, is_grown):
    cluster.start(1)
    dataset = Dataset(cluster)
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    sync, gate = start_blocked_sync(dataset, "reduce.start", "--partition", FIRST)
    dataset.deliver_file(f"{SECOND}/a.dat", np.vstack([records, make_scans(10 * is_grown)]))
    second = dataset.deliver_file(f"{SECOND}/b.dat")
    other.run_sync("--partition", SECOND, expected_status=4)
    assert list_pending_files(dataset) == [(f"{SECOND}/a.dat", "claimed")]
    gate.open()
    assert sync.wait_for_exit() == 0
    other.run_sync(expected_status=4 * is_grown)
    assert list_pending_files(dataset) == [(f"{SECOND}/a.dat", "overlapping")] * is_grown
    dataset.check_records([records, second])


def test_content_that_another_cluster_commits_during_the_maps_is_dropped(cluster, other):
    cluster.start(1)
    dataset = Dataset(cluster)
    common, first = [dataset.deliver_file(f"{FIRST}/{name}.dat") for name in "ab"]
    dataset.deliver_file(f"{SECOND}/a.dat", common)
    sync, gate = start_blocked_sync(dataset, "dataset.before_claim", "--partition", FIRST)
    other.run_sync("--partition", SECOND)
    gate.open()
    assert sync.wait_for_exit() == 0
    dataset.check_records([first, common])


def test_copy_of_a_source_that_a_claim_retracts_is_no_alias(cluster, other):
    cluster.start(1)
    dataset = Dataset(cluster)
    old = dataset.deliver_file(f"{FIRST}/a.dat")
    second = dataset.deliver_file(f"{SECOND}/a.dat")
    dataset.run_sync()
    new = dataset.deliver_file(f"{FIRST}/a.dat")
    sync, gate = start_blocked_sync(dataset, "reduce.start", *REPLACE, "--partition", FIRST)
    dataset.deliver_file(f"{SECOND}/old.dat", old)
    other.run_sync("--partition", SECOND, expected_status=4)
    gate.open()
    assert sync.wait_for_exit() == 0
    other.run_sync(expected_status=4)
    run_step(dataset, f"{SECOND}/old.dat", "add")
    dataset.check_records([new, second, old])


def test_file_is_not_pending_if_its_correction_was_committed_since_the_plan(cluster):
    cluster.start(1)
    dataset = Dataset(cluster)
    dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync()
    corrected = dataset.deliver_file(f"{FIRST}/a.dat")
    gate = cluster.create_gate()
    sync = dataset.start_sync(faults=gate.make_rule("sync.planned"))
    sync.wait_for_fault("sync.planned")
    dataset.run_sync(*REPLACE)
    gate.open()
    assert sync.wait_for_exit() == 0
    dataset.check_records([corrected], "--strict")


def test_plan_outlasts_a_commit_of_another_partition(cluster):
    cluster.start(1)
    dataset = Dataset(cluster)
    parts = [dataset.deliver_file(f"{day}/a.dat") for day in (FIRST, SECOND)]
    dataset.run_sync()
    late = dataset.deliver_file(f"{FIRST}/late.dat")
    gate = cluster.create_gate()
    sync = dataset.start_sync("--partition", FIRST, faults=gate.make_rule("sync.planned"))
    sync.wait_for_fault("sync.planned")
    dataset.deliver_file(f"{SECOND}/copy.dat", late)
    other = dataset.deliver_file(f"{SECOND}/late.dat")
    dataset.run_sync("--partition", SECOND)
    gate.open()
    assert sync.wait_for_exit() == 0
    assert sync.count_faults("sync.planned") == 1
    dataset.check_records([*parts, late, other], "--strict")


def test_alias_is_not_recorded_for_a_source_that_was_replaced_since_the_plan(cluster):
    cluster.start(1)
    dataset = Dataset(cluster)
    old = dataset.deliver_file(f"{FIRST}/a.dat")
    second = dataset.deliver_file(f"{SECOND}/a.dat")
    dataset.run_sync()
    dataset.deliver_file(f"{SECOND}/old.dat", old)
    gate = cluster.create_gate()
    sync = dataset.start_sync("--partition", SECOND, faults=gate.make_rule("sync.planned"))
    sync.wait_for_fault("sync.planned")
    new = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync(*REPLACE, "--partition", FIRST)
    gate.open()
    assert sync.wait_for_exit() == 4
    run_step(dataset, f"{SECOND}/old.dat", "add")
    dataset.check_records([new, second, old])


@pytest.mark.parametrize("change", ["deleted", "rewritten"])
def test_rebuild_publishes_nothing_if_a_source_is_lost_during_its_job(cluster, change):
    cluster.start(1)
    dataset = Dataset(cluster, *REBUILD)
    parts = [dataset.deliver_file(f"{FIRST}/{name}.dat") for name in "abc"]
    dataset.run_sync()
    corrected = dataset.deliver_file(f"{FIRST}/a.dat")
    sync, gate = start_blocked_sync(dataset, "coordinator.seal_listing", *REPLACE)
    if change == "deleted":
        dataset.delete_file(f"{FIRST}/b.dat")
    else:
        dataset.deliver_file(f"{FIRST}/b.dat")
    gate.open()
    assert sync.wait_for_exit() == 1
    dataset.check_records(parts)
    dataset.deliver_file(f"{FIRST}/b.dat", parts[1])
    dataset.run_sync(*REPLACE)
    dataset.check_records([*parts[1:], corrected])


@pytest.mark.parametrize("command", ["cancel", "abort"])
def test_sync_does_not_undo_a_cancellation(cluster, command):
    cluster.start(1)
    dataset = Dataset(cluster)
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    sync, gate = start_blocked_sync(dataset, "reduce.start")
    if command == "cancel":
        cluster.run_client("cancel", cluster.run_client("status")["jobs"][0]["job_id"])
    else:
        dataset.run_command("abort")
    gate.open()
    assert sync.wait_for_exit() == 1
    assert dataset.list_outputs() == []
    dataset.run_sync()
    dataset.check_records([records])


@pytest.mark.all_storages
@pytest.mark.parametrize("is_planned", [False, True])
def test_late_output_adds_only_the_versions_that_its_plan_has_seen(cluster, is_planned):
    cluster.start(1)
    dataset = Dataset(cluster)
    parts = [dataset.deliver_file(f"{FIRST}/{name}.dat") for name in "ab"]
    dataset.run_sync()
    parts.append(dataset.deliver_file(f"{FIRST}/late.dat", make_scans(300)))
    if is_planned:
        dataset.deliver_file(f"{FIRST}/z.dat", make_scans(200))
    gate = cluster.create_gate()
    sync = dataset.start_sync(faults=gate.make_rule("dataset.after_begin"))
    sync.wait_for_fault("dataset.after_begin")
    dataset.delete_file(f"{FIRST}/a.dat")
    dataset.deliver_file(f"{FIRST}/z.dat")
    parts.append(dataset.deliver_file(f"{FIRST}/later.dat", make_scans(100)))
    gate.open()
    assert sync.wait_for_exit() == 4
    assert list_pending_files(dataset) == [(f"{FIRST}/z.dat", "ambiguous")]
    dataset.check_records(parts)


@pytest.mark.parametrize("point", ["sync.planned", "dataset.after_begin"])
@pytest.mark.parametrize("name", ["b.dat", "c.dat"])
def test_paused_night_takes_no_later_delivery_from_a_reused_input(cluster, point, name):
    def make_arguments(day):
        return ("dataset", "sync", *dataset.get_cluster_options(), "--input",
                dataset.get_file_url("inbox"), "--output", dataset.url, "--key", KEY, "--stable",
                "--partition", day)

    cluster.start(1)
    dataset = Dataset(cluster)
    first = dataset.deliver_file("inbox/a.dat")
    cluster.run_command(*make_arguments(FIRST))
    second = dataset.deliver_file("inbox/b.dat")
    gate = cluster.create_gate()
    sync = cluster.start_process(*make_arguments(FIRST), faults=gate.make_rule(point))
    sync.wait_for_fault(point)
    cluster.run_command(*make_arguments(SECOND))
    late = dataset.deliver_file(f"inbox/{name}")
    gate.open()
    assert sync.wait_for_exit() == 0
    dataset.check_records([first], "--partition", FIRST, "--strict")
    cluster.run_command(*make_arguments(SECOND), *REPLACE)
    dataset.check_records([first, late] if name == "b.dat" else [first, second, late], "--strict")


@pytest.mark.parametrize("is_backfill", [False, True])
def test_job_that_outlives_its_command_leaves_no_unreported_gap(cluster, is_backfill):
    cluster.start(1)
    dataset = Dataset(cluster)
    sorted_day, new_day = ("2027-03-03", FIRST) if is_backfill else (FIRST, "2027-03-03")
    dataset.deliver_file(f"{sorted_day}/a.dat")
    dataset.run_sync()
    dataset.deliver_file(f"{new_day}/a.dat")
    sync, gate = start_blocked_sync(dataset, "dataset.before_commit", "--partition", new_day)
    sync.kill()
    gate.open()
    wait_until(lambda: count_records(dataset) == 1000, "the job commits")
    assert list_pending_files(dataset) == [(SECOND, "missed")]


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize("has_output", [False, True])
@pytest.mark.parametrize("is_published", [False, True])
def test_exclusion_is_recorded_beside_an_open_transaction(cluster, is_named, has_output,
                                                          is_published):
    cluster.start(1)
    dataset = Dataset(cluster)
    parts = []
    if has_output:
        parts.append(dataset.deliver_file(f"{FIRST}/a.dat"))
        dataset.run_sync()
    parts.append(dataset.deliver_file(f"{FIRST}/b.dat"))
    coordinator = cluster.coordinators[0]
    if is_published:
        # The job has its claim, and commits after the declaration.
        coordinator.restart("dataset.after_claim=kill")
        sync = dataset.start_sync()
        coordinator.wait_for_kill("dataset.after_claim")
        sync.kill()
    else:
        dataset.start_sync(faults="dataset.after_begin=kill").wait_for_kill("dataset.after_begin")
        coordinator.kill()
    dataset.deliver_file(f"{FIRST}/test.dat")
    dataset.run_sync("--exclude", "test.dat", "--connect-timeout", "100ms",
                     *("--partition", FIRST) * is_named, expected_status=3)
    if is_published:
        dataset.delete_file(f"{FIRST}/test.dat")
    coordinator.start()
    if is_published:
        wait_until(lambda: count_records(dataset) == 500 * len(parts), "the job commits")
        dataset.deliver_file(f"{FIRST}/test.dat")
    dataset.run_sync()
    dataset.check_records(parts, "--strict")


def test_only_late_file_that_changes_after_the_plan_is_sorted_by_the_same_command(cluster):
    cluster.start(1)
    dataset = Dataset(cluster)
    first = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync()
    dataset.deliver_file(f"{FIRST}/late.dat")
    gate = cluster.create_gate()
    sync = dataset.start_sync(faults=gate.make_rule("dataset.after_begin"))
    sync.wait_for_fault("dataset.after_begin")
    late = dataset.deliver_file(f"{FIRST}/late.dat", make_scans(600))
    gate.open()
    assert sync.wait_for_exit() == 0
    dataset.check_records([first, late], "--strict")
    assert dataset.list_outputs() == [FIRST, f"{FIRST}-late-1"]
