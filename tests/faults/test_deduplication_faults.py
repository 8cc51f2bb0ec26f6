"""Faults during a job that drops duplicates, in whose input one key has half of the records."""

import functools
import json
import random

import pytest

from support.checker import check_no_output
from support.duplicates import RULES, Sample, check_deduplicated_output
from support.gated_job import GatedJob
from support.process import wait_until

CASES = [("fixed", "last"), ("csv", "identical")]


@functools.cache
def make_sample(format_name):
    sample = Sample(format_name)
    sample.add_records(random.Random(1), 150_000)
    return sample


def create_job(storage, format_name, rule_name):
    make_sample(format_name).write_input(storage, file_count=6)
    return make_sample(format_name).make_job(storage, RULES[rule_name], "--ranges", 48)


def run_to_success(gated, format_name):
    gated.gate.open()
    status = gated.cluster.wait_for_job(gated.job_id)
    check_deduplicated_output(gated.cluster, gated.job, make_sample(format_name).records)
    return status


@pytest.mark.parametrize("format_name, rule_name", CASES)
def test_recomputed_runs_give_the_same_records(cluster, storage, format_name, rule_name):
    gated = GatedJob(cluster, job=create_job(storage, format_name, rule_name))
    workers = gated.add_workers(3)
    gated.run_to_gate()
    max(workers, key=lambda worker: gated.count_runs([worker])).destroy()
    status = run_to_success(gated, format_name)
    assert status["workers"]["lost"] == 1 and status["maps"]["reruns"] > 0


@pytest.mark.parametrize("format_name, rule_name", CASES)
@pytest.mark.parametrize("point", [
    "coordinator.before_log.ranges", "coordinator.after_log.acceptance",
    "coordinator.after_log.commit", "publish.metadata"])
def test_successor_finishes_the_job(cluster, storage, format_name, rule_name, point):
    coordinator = cluster.start_coordinator(faults=f"{point}=kill")
    job = create_job(storage, format_name, rule_name)
    cluster.start(2)
    client = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options())
    coordinator.wait_for_kill(point)
    coordinator.start()
    assert client.wait_for_exit() == 0
    check_deduplicated_output(cluster, job, make_sample(format_name).records)


def test_reduce_is_repeated_after_an_error_of_its_spill_file(cluster, storage):
    job = create_job(storage, "fixed", "identical")
    cluster.start(2, faults="reduce.duplicates_spill=eio@3")
    status = cluster.run_job(job)
    assert cluster.count_faults("reduce.duplicates_spill", "eio") > 0
    assert cluster.list_events(status["job_id"], "task_failed")
    check_deduplicated_output(cluster, job, make_sample("fixed").records)


def test_running_job_refuses_other_options(cluster, storage):
    gated = GatedJob(cluster, job=create_job(storage, "fixed", "last"))
    gated.add_workers(2)
    gated.run_to_gate()
    other = make_sample("fixed").make_job(storage, RULES["first"], "--ranges", 48)
    assert "other --unique" in cluster.run_job(other, expected_status=2)["error"]["message"]
    run_to_success(gated, "fixed")


@pytest.mark.parametrize("first_options", [(), ("--unique", "c0"), ("--unique", "c0,c1,c2")])
def test_resumed_sort_with_other_options_keeps_no_range(cluster, storage, first_options):
    job = create_job(storage, "fixed", "last")
    options = job.options[:2] + job.options[-4:] + first_options
    local_options = ("--workers", 1, "--memory", storage.worker_memory, "--threads", 1)
    gate = cluster.create_gate()
    process = cluster.start_process("sort", *job.replace(options=options).get_options(),
                                    *local_options, "--json",
                                    faults=gate.make_rule("reduce.start", 8))
    wait_until(lambda: len(list(storage.root.glob(".output.rangesort-*/part-*.dat"))) >= 7,
               "ranges of the first options are written")
    process.terminate()
    check_no_output(job)
    result = cluster.run_command("sort", "--json", *job.get_options(), *local_options)
    status = json.loads(result.stdout)
    assert status["job_id"] == json.loads(process.stdout_path.read_text())["job_id"]
    assert status["maps"]["reruns"] == 0
    check_deduplicated_output(cluster, job, make_sample("fixed").records)
