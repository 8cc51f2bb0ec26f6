"""A merge of sorted outputs loses only running tasks, and needs its input until the last reduce."""

import numpy as np
import pytest

from support.checker import check_no_output, check_output, read_manifest
from support.gated_job import RANGE_COUNT, SLOTS_PER_WORKER, GatedJob
from support.merges import create_merge, sort_parts
from support.outputs import damage_range, get_output_url, make_skewed_records, publish_records
from support.records import make_records


def prepare_merge(cluster, records, **gate_options):
    """Returns three outputs, and their merge on two workers that have run no task."""
    nights = [publish_records(cluster, part, 3, directory=f"scans/{index}", output=f"night-{index}")
              for index, part in enumerate(np.array_split(records, 3))]
    merge = GatedJob(cluster, job=create_merge(nights, "--ranges", RANGE_COUNT), **gate_options)
    merge.add_workers(2)
    return nights, merge


@pytest.mark.all_storages
def test_lost_worker_costs_only_its_running_reduces(cluster):
    _, merge = prepare_merge(cluster, make_records(90_000))
    merge.run_to_gate()
    cluster.workers[0].destroy()
    merge.wait_for_events("worker_lost")
    status = merge.run_to_success()
    assert status["maps"]["attempts"] == 0
    merge.check_repeated_work(status, reduce_count=SLOTS_PER_WORKER)


def test_restarted_coordinator_keeps_the_ranges_and_the_running_reduces(cluster):
    _, merge = prepare_merge(cluster, make_records(90_000))
    merge.run_to_gate()
    cluster.coordinators[0].restart()
    cluster.wait_for_workers()
    merge.check_repeated_work(merge.run_to_success())


@pytest.mark.parametrize("victim", ["worker", "coordinator"])
def test_search_survives_a_crash(cluster, victim):
    _, merge = prepare_merge(cluster, make_skewed_records(90_000), point="search.start",
                             first_occurrence=1)
    merge.submit()
    merge.wait_for_status(lambda _: cluster.workers[0].count_faults("search.start", "block"))
    if victim == "worker":
        cluster.workers[0].destroy()
        merge.wait_for_events("worker_lost")
    else:
        cluster.coordinators[0].restart()
    assert merge.run_to_success()["maps"]["attempts"] == 0


@pytest.mark.all_storages
@pytest.mark.parametrize("damage, code", [
    ("missing", "input_unreadable"), ("truncated", "input_corrupt"), ("corrupt", "input_corrupt")])
def test_input_that_is_damaged_during_the_reduces_fails_the_job_until_it_is_restored(
        cluster, storage, damage, code):
    nights, merge = prepare_merge(cluster, make_records(90_000))
    merge.run_to_gate()
    path = f"{nights[1].output}/{read_manifest(nights[1])['ranges'][2]['path']}"
    content = storage.read_file(path)
    url = damage_range(nights[1], 2, damage)
    error = merge.run_to_failure()
    assert error["code"] == code and url in error["message"]
    assert error["path"] == (url if damage == "missing" else get_output_url(nights[1]))
    completed_count = cluster.get_status(merge.job_id)["reduces"]["completed"]
    start_count = cluster.get_status(merge.job_id)["reduces"]["attempts"]
    assert completed_count > 0

    storage.write_file(path, content)
    status = merge.resume_to_success()
    assert status["reduces"]["attempts"] - start_count <= RANGE_COUNT - completed_count


@pytest.mark.parametrize("name", ["_checksums-00000.bin", "part-00001.dat"])
@pytest.mark.parametrize("needs_search", [False, True])
def test_damage_before_the_job_is_found(cluster, storage, name, needs_search):
    cluster.start(2)
    records = make_skewed_records(60_000) if needs_search else make_records(60_000)
    nights = sort_parts(cluster, np.array_split(records, 2), "--ranges", 3)
    path = f"{nights[0].output}/{name}"
    content = storage.read_file(path)
    storage.write_file(path, content[::-1])
    job = create_merge(nights, "--ranges", 5)
    error = cluster.run_job(job, expected_status=1)["error"]
    assert error["code"] == "input_corrupt" and storage.get_url(path) in error["message"]
    check_no_output(job)
    storage.write_file(path, content)
    cluster.run_job(job)
    check_output(job)


def test_output_that_is_sorted_again_under_its_name_replaces_the_ranges(cluster, storage):
    nights, merge = prepare_merge(cluster, make_records(90_000))
    merge.run_to_gate()
    storage.delete_directory(nights[0].output)
    assert merge.run_to_failure()["code"] == "input_unreadable"
    nights[0] = publish_records(cluster, make_records(30_000, seed=9), 3, directory="corrected",
                                output=nights[0].output)
    merge.job = create_merge(nights, "--ranges", RANGE_COUNT)
    merge.resume_to_success()
