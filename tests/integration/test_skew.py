"""Skewed input. check_output() checks the balance limit, the boundaries and continues_previous."""

import json

import numpy as np
import pytest

from support.checker import MIN_BALANCED_RECORD_COUNT, check_output
from support.gated_job import GatedJob
from support.records import Job, create_job, make_records, read_records
from support.zstd_files import ZSTD_OPTIONS

DISTRIBUTIONS = [
    "scan-events", "uniform", "zipf", "hot-parcel", "hot-key", "single-key", "sorted", "reversed",
    "clustered", "long-prefix", "duplicates", "small-files", "tiny-records", "large-records",
    "mixed-keys", "failed-reads", "replayed-batch", "reset-clock", "giant-shipper",
    "depot-files", "telemetry-files", "message-files", "hourly-depot-files", "counter-ids"]
RSS_LIMIT_BYTES = (16 + 32) * 2**20


@pytest.fixture(params=["real_sample", "useless_sample"])
def coordinator(request, cluster):
    """With "useless_sample", the coordinator treats all sampled keys as equal."""
    is_useless = request.param == "useless_sample"
    process = cluster.start_coordinator(faults="coordinator.sample=eio" if is_useless else "")
    yield process
    assert (process.count_faults("coordinator.sample") > 0) == is_useless


def make_hot_key_records(record_count, hot_fraction):
    records = make_records(record_count)
    records[np.random.default_rng(3).random(record_count) < hot_fraction, :28] = records[0, :28]
    return records


def count_continuations(manifest):
    return sum(entry["continues_previous"] for entry in manifest["ranges"])


def check_generated_distribution(cluster, distribution, *options):
    storage = cluster.storage
    size = {"tiny-records": "6MB", "large-records": "128MiB"}.get(distribution, "30MB")
    summary = json.loads(cluster.run_command(
        "generate", "--json", "--output", storage.get_url("input"), "--size", size,
        "--distribution", distribution).stdout)
    paths = [path for path in storage.list_files("input") if "/_" not in path]
    records = read_records(storage, paths, summary["record_size"])
    range_count = min(len(records) // MIN_BALANCED_RECORD_COUNT, 17)
    if distribution == "replayed-batch":
        options += ("--duplicate-files", "keep")
    job = Job(storage, records, key=summary["key"], options=("--ranges", range_count, *options))
    workers = cluster.start(3)
    cluster.run_job(job)
    assert len(check_output(job)["ranges"]) == range_count > 1
    assert max(worker.get_peak_rss_bytes() for worker in workers) <= RSS_LIMIT_BYTES


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
def test_generated_distribution_is_balanced(cluster, coordinator, distribution):
    check_generated_distribution(cluster, distribution)


@pytest.mark.parametrize("distribution", DISTRIBUTIONS)
def test_compressed_output_is_balanced(cluster, distribution):
    check_generated_distribution(cluster, distribution, *ZSTD_OPTIONS)


def test_generated_replays_are_sorted_with_the_printed_options(cluster):
    input_url, output_url = map(cluster.storage.get_url, ("input", "output"))
    result = cluster.run_command("generate", "--output", input_url, "--size", "30MB",
                                 "--distribution", "replayed-batch")
    cluster.run_command("sort", "--input", input_url, "--output", output_url, "--workers", 1,
                        *result.stdout.decode().partition("sort it with:")[2].split())
    cluster.run_command("verify", output_url)


@pytest.mark.all_storages
@pytest.mark.parametrize("options", [(), ZSTD_OPTIONS], ids=["raw", "zstd"])
def test_windows_of_a_large_range_are_chosen_from_key_indexes(cluster, coordinator, options):
    cluster.start(3)
    job = create_job(cluster.storage, make_hot_key_records(600_000, 0.3), "--ranges", 1, *options)
    job_id = cluster.submit_job(job)
    cluster.wait_for_job(job_id)
    check_output(job)
    [event] = cluster.list_events(job_id, "rebalanced")
    figures = dict(field.split("=") for field in event["message"].split())
    assert int(figures["record_stride"]) > 1
    assert int(figures["windows"]) > 1


def test_three_parcels_fill_64_ranges(cluster, coordinator):
    cluster.start(3)
    job = create_job(cluster.storage, make_records(640_000, 3, 2**40), "--ranges", 64)
    cluster.run_job(job)
    assert count_continuations(check_output(job)) >= 61


@pytest.mark.parametrize("parcel_count", [1000, 30_000])
def test_small_parcels_are_never_split(cluster, coordinator, parcel_count):
    cluster.start(3)
    job = create_job(cluster.storage, make_records(300_000, parcel_count, 1000), "--ranges", 20)
    cluster.run_job(job)
    assert count_continuations(check_output(job)) == 0


@pytest.mark.parametrize("parcel_count", [20, 23, 50, 130])
def test_large_parcels_are_split_only_for_balance(cluster, coordinator, parcel_count):
    cluster.start(3)
    job = create_job(cluster.storage, make_records(300_000, parcel_count, 1000), "--ranges", 20)
    cluster.run_job(job)
    assert len(check_output(job)["ranges"]) == 20


@pytest.mark.parametrize("hot_fraction", [0.5, 1])
def test_dominant_key_exceeds_the_scratch_limit_of_each_worker(cluster, coordinator, hot_fraction):
    job = create_job(cluster.storage, make_hot_key_records(480_000, hot_fraction), "--ranges", 16)
    cluster.start(4, "--scratch-limit", job.records.size * 2 // 5)
    cluster.run_job(job)
    assert count_continuations(check_output(job)) >= 16 * hot_fraction - 1


@pytest.mark.all_storages
@pytest.mark.parametrize("hot_fraction", [0.5, 1])
def test_split_key_stays_stable_when_its_maps_rerun(cluster, coordinator, hot_fraction):
    job = create_job(cluster.storage, make_hot_key_records(240_000, hot_fraction), "--ranges", 24)
    gated = GatedJob(cluster, first_occurrence=4, job=job)
    victim, *_ = gated.add_workers(3)
    assert gated.run_to_gate()["reduces"]["completed"] == 9
    victim.destroy()
    assert gated.run_to_success()["maps"]["reruns"] > 0
