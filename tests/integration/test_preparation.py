"""submit --prepare and --priority."""

import gzip

import pytest

from support.checker import check_no_output, check_output
from support.depot_files import FILE_COUNT, DepotFiles
from support.gated_job import SLOTS_PER_WORKER, TRACE_RULES, GatedJob
from support.process import wait_until
from support.records import Job, create_job, make_records


def prepare_job(files, *options):
    status = files.cluster.run_job(files.get_job("--prepare", *options))
    assert status["state"] == "prepared"
    check_no_output(files.get_job())
    return status


@pytest.mark.all_storages
@pytest.mark.parametrize("name", ["raw.dat", "gzip.gz"])
def test_each_file_is_mapped_once_over_a_day(cluster, name):
    files = DepotFiles(cluster, name, file_count=0)
    cluster.start(2, faults=TRACE_RULES)
    job_ids = set()
    for index in (5, 1, 7, 3, 0):
        files.write_file(index)
        status = prepare_job(files, "--expect-records", 1)
        job_ids.add(status["job_id"])
        assert not status["is_size_estimated"]
        assert status["input_bytes"] == files.get_job().records.size
        assert files.count_maps() == status["maps"]["attempts"] == status["maps"]["total"]
    map_count = files.count_maps()
    cluster.wait_for_job(status["job_id"], expected_status=1)
    cluster.coordinators[0].restart()
    assert prepare_job(files)["maps"]["attempts"] == map_count

    files.write_file(4)
    job = files.get_job("--compression", "zstd")
    status = cluster.run_job(job)
    assert {check_output(job)["job_id"]} == job_ids
    assert files.count_maps() == status["maps"]["total"] > map_count
    assert status["late_files"] == []
    files.write_file(9)
    assert cluster.run_job(files.get_job("--prepare"))["late_files"] == []


def test_bad_and_unfinished_files_are_left_for_later(cluster):
    files = DepotFiles(cluster, "gzip.gz")
    files.truncate_file(2)
    cluster.storage.write_file("input/next.gz.part", b"x")
    cluster.start(2, faults=TRACE_RULES)
    status = prepare_job(files)
    assert [entry["url"] for entry in status["bad_files"]] == [files.get_url(2)]
    cluster.storage.delete_file("input/next.gz.part")
    files.write_file(2)
    status = cluster.run_job(files.get_job())
    check_output(files.get_job())
    assert status["bad_files"] == [] and files.count_maps() == FILE_COUNT + 1


def test_next_preparation_replaces_lost_and_outdated_runs(cluster):
    files = DepotFiles(cluster, "raw.dat")
    victim, survivor = cluster.start(2, faults=TRACE_RULES)
    prepare_job(files)
    victim.destroy()
    files.append_record(0)
    files.delete_file(1)
    run_count = prepare_job(files)["maps"]["total"]
    wait_until(lambda: len(survivor.list_run_files()) == run_count, "outdated runs are deleted")
    map_count = files.count_maps()
    status = cluster.run_job(files.get_job())
    check_output(files.get_job())
    assert files.count_maps() == map_count
    assert status["removed_sources"] == [files.get_url(1)]


def test_final_command_takes_over_a_running_preparation(cluster):
    files = DepotFiles(cluster, "raw.dat")
    gated_job = GatedJob(cluster, "map.start", 3, files.get_job("--prepare"))
    gated_job.add_workers(1)
    gated_job.run_to_gate()
    files.write_file(20)
    gated_job.job = files.get_job()
    assert cluster.submit_job(gated_job.job) == gated_job.job_id
    assert cluster.submit_job(files.get_job("--prepare")) == gated_job.job_id
    assert gated_job.run_to_success()["late_files"] == []


def test_prepared_job_does_not_hold_the_queue_and_expires(cluster):
    files = DepotFiles(cluster, "raw.dat")
    cluster.start_coordinator("--retain-failed", "3s")
    [worker] = cluster.start(1)
    job_id = prepare_job(files)["job_id"]
    other_job = create_job(cluster.storage, make_records(100), directory="other", output="sorted")
    cluster.run_job(other_job)
    cluster.wait_for_events(job_id, "job_expired")
    wait_until(lambda: not worker.list_run_files(), "the runs are deleted")
    assert cluster.get_status(job_id)["state"] == "cancelled"
    assert cluster.run_job(files.get_job())["job_id"] != job_id
    check_output(files.get_job())


@pytest.mark.parametrize("point", ["map.start", "reduce.start"])
def test_higher_priority_suspends_a_job_which_repeats_only_its_running_tasks(cluster, point):
    files = DepotFiles(cluster, "raw.dat")
    job = files.get_job()
    gate = cluster.create_gate()
    # Each slot finishes one task, and then blocks in the next until the gate opens.
    rules = ",".join(f"{point}=block:{gate.path}@{SLOTS_PER_WORKER + slot + 1}"
                     for slot in range(SLOTS_PER_WORKER))
    [worker] = cluster.start(1, faults=f"{TRACE_RULES},{rules}")
    job_id = cluster.submit_job(job)
    wait_until(lambda: worker.count_faults(point, "block") == SLOTS_PER_WORKER, "both slots block")
    small_jobs = [create_job(cluster.storage, make_records(100, seed=seed), "--priority", priority,
                             directory=f"input-{seed}", output=f"output-{seed}")
                  for seed, priority in ((101, 0), (103, 1))]
    equal_id, urgent_id = (cluster.submit_job(small_job) for small_job in small_jobs)
    cluster.wait_for_events(job_id, "job_suspended")
    gate.open()
    statuses = [cluster.wait_for_job(each_id) for each_id in (urgent_id, job_id, equal_id)]
    commit_times = [check_output(each_job)["commit_time"]
                    for each_job in (small_jobs[1], job, small_jobs[0])]
    assert commit_times == sorted(commit_times)
    assert len(cluster.list_events(job_id, "job_suspended")) == 1
    repeated_count = sum(statuses[1][kind]["attempts"] - statuses[1][kind]["total"]
                         for kind in ("maps", "reduces"))
    assert repeated_count == SLOTS_PER_WORKER
    assert 0 < statuses[1]["reexecuted_bytes"] < statuses[1]["input_bytes"]


def test_removed_sources_are_below_the_remaining_input_urls(cluster):
    files = DepotFiles(cluster, "raw.dat", file_count=2)
    cluster.storage.write_file("other/a.dat", make_records(100, seed=99).tobytes())
    cluster.start(1)
    prepare_job(files, "--input", cluster.storage.get_url("other"))
    files.delete_file(0)
    assert cluster.run_job(files.get_job())["removed_sources"] == [files.get_url(0)]
    check_output(files.get_job())


@pytest.mark.parametrize("name", ["raw.dat", "gzip.gz"])
def test_mapped_file_that_is_damaged_and_then_withdrawn_is_a_removed_source(cluster, name):
    files = DepotFiles(cluster, name, file_count=2)
    cluster.start(1)
    prepare_job(files)
    files.truncate_file(0)
    assert prepare_job(files)["removed_sources"] == []
    files.delete_file(0)
    assert cluster.run_job(files.get_job())["removed_sources"] == [files.get_url(0)]
    check_output(files.get_job())


def test_mapped_file_that_is_withdrawn_before_its_next_map_is_a_removed_source(cluster):
    files = DepotFiles(cluster, "raw.dat", file_count=2)
    gate = cluster.create_gate()
    gate.open()
    [worker] = cluster.start(1, faults=gate.make_rule("map.start"))
    prepare_job(files)
    start_count = worker.count_faults("map.start")
    gate.close()
    files.append_record(0)
    job_id = cluster.submit_job(files.get_job("--prepare"))
    wait_until(lambda: worker.count_faults("map.start") > start_count, "the next map is blocked")
    files.delete_file(0)
    gate.open()
    cluster.wait_for_status(job_id, lambda status: status["state"] == "prepared")
    assert cluster.run_job(files.get_job())["removed_sources"] == [files.get_url(0)]
    check_output(files.get_job())


def test_preparations_spread_their_runs_over_the_workers(cluster):
    workers = cluster.start(4)
    job = Job(cluster.storage, make_records(1), inputs=("input",), options=("--prepare",))
    for index in range(len(workers)):
        content = gzip.compress(make_records(1000, seed=2 * index).tobytes())
        cluster.storage.write_file(f"input/{index}.gz", content)
        cluster.run_job(job)
    assert [len(worker.list_run_files()) for worker in workers] == [1] * len(workers)
