"""What the tasks of an export request from an object store, and that they check all of it."""

import functools
import itertools
import json
import random
import re
import threading

import pytest

from support.checker import check_output
from support.datasets import Dataset, check_sorted_content
from support.merges import (create_merge, get_rebalancing, make_decimal_records, remove_samples,
                            sort_parts)
from support.process import TIMEOUT_SECONDS, USES_SANITIZER
from support.records import KEY
from support.s3_proxy import insert_s3_proxy
from support.text_outputs import KEYS, encode_rows, get_order, make_scans

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)
MIB = 2**20


def create_nights(cluster, night_count, record_count, *options):
    """Returns a dataset with one of three files withdrawn in each night, and its live records."""
    dataset, parts = Dataset(cluster, *options), []
    for night, name in itertools.product(range(night_count), "abc"):
        records = dataset.deliver_file(f"day-{night}/{name}.dat",
                                       make_decimal_records(record_count, 9 * night + ord(name)))
        parts += [records] * (name != "b")
    dataset.run_sync()
    dataset.withdraw_file("*/b.dat")
    return dataset, parts


def export_dataset(dataset, *options):
    return json.loads(dataset.run_command(
        "export", "--json", "--output", dataset.storage.get_url("month"),
        *dataset.get_cluster_options(), *options).stdout)


def read_export(cluster):
    return cluster.run_command("read", cluster.storage.get_url("month")).stdout


@pytest.mark.parametrize("compression", ["none", "zstd", "columns"])
def test_nights_with_withdrawals(cluster, compression):
    cluster.start(2)
    dataset, parts = create_nights(cluster, 8, 25_000, "--compression", compression, "--ranges", 2)
    assert export_dataset(dataset, "--ranges", 3)["maps"]["total"] == 0
    check_sorted_content(read_export(cluster), parts)


@pytest.mark.parametrize("format_name, compression", [("csv", "zstd"), ("jsonl", "none")])
def test_text_with_withdrawals_long_records_and_a_hot_key(cluster, storage, format_name,
                                                          compression):
    # A merge needs twelve times the longest record, of about 1 MiB, for each output.
    cluster.start(2, memory="144MiB")
    dataset, rows = Dataset(cluster), []
    arguments = [{KEY: KEYS[format_name]}.get(part, part) for part in
                 dataset.get_sync_arguments("--ranges", 2, "--compression", compression)]
    for night, name in itertools.product(range(3), "abc"):
        scans = make_scans(random.Random(f"{night}{name}"), 25_000, large_note_count=2)
        storage.write_file(dataset.get_file_path(f"day-{night}/{name}.{format_name}"),
                           encode_rows(format_name, scans))
        rows += scans * (name != "b")
    cluster.run_command(*arguments)
    dataset.withdraw_file(f"*/b.{format_name}")
    assert export_dataset(dataset, "--ranges", 7)["maps"]["total"] == 0
    assert read_export(cluster) == encode_rows(format_name, sorted(rows, key=get_order))


def test_records_and_sources_are_requested_together(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    cluster.start(1)
    dataset, parts = create_nights(cluster, 2, 30_000, "--compression", "zstd", "--ranges", 1)
    paths, has_all_requests, timed_out_paths = set(), threading.Event(), []

    def forward_with_others(request):
        paths.add(request.path)
        if len(paths) == 4:
            has_all_requests.set()
        if not has_all_requests.wait(TIMEOUT_SECONDS):
            timed_out_paths.append(request.path)
        request.forward_request()

    proxy.add_rule(r"GET \S*/day-\d/\S*(zst|sources)\s(?s:.*)(?i:range): bytes=0-\d{4}",
                   itertools.repeat(forward_with_others))
    export_dataset(dataset, "--ranges", 1)
    assert len(paths) == 4 and not timed_out_paths
    check_sorted_content(read_export(cluster), parts)


@pytest.mark.parametrize("pattern", [r"part-00001.*zst$", r"part-00001.*sources$", "/_checksums-"])
def test_prefetched_damage_is_found(cluster, storage, pattern):
    cluster.start(1)
    dataset, _ = create_nights(cluster, 1, 20_000, "--compression", "zstd", "--ranges", 2)
    [path] = [path for path in storage.list_files("sorted/day-0") if re.search(pattern, path)]
    content = bytearray(storage.read_file(path))
    content[len(content) * 3 // 4] ^= 1
    storage.write_file(path, bytes(content))
    result = dataset.run_command("export", "--output", storage.get_url("month"), "--ranges", 1,
                                 *dataset.get_cluster_options(), expected_status=1)
    assert "differs from its manifest" in result.stderr and path in result.stderr


def test_search_of_decimal_ids_needs_one_round_and_few_probes(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    cluster.start(2)
    nights = [*sort_parts(cluster, [make_decimal_records(600_000, 1)], "--ranges", 1),
              *sort_parts(cluster, [make_decimal_records(20_000, 2)], "--ranges", 60, prefix="day")]
    for night in nights:
        remove_samples(night)
    byte_ranges = set()

    def record_range(request):
        byte_ranges.add(request.headers["range"])
        request.forward_request()

    proxy.add_rule(r"GET \S*/night-\d+/\S*part", itertools.repeat(record_range))
    job = create_merge(nights, "--ranges", 6, "--compression", "zstd")
    assert get_rebalancing(cluster, cluster.run_job(job))["query_rounds"] == 2  # One has no tasks.
    check_output(job)
    # A bisection of 229 blocks needs seven probes for each of five cuts. Six reducers then read.
    assert 0 < len(byte_ranges) <= 5 * 3 + 6 * 2


@pytest.mark.parametrize("night_count", [1, 12])
def test_memory_limit_holds_on_the_smallest_worker(cluster, tmp_path, night_count):
    if USES_SANITIZER:
        pytest.skip("the sanitizer's own memory is part of the RSS")
    [large_worker] = cluster.start(1)
    dataset, parts = create_nights(cluster, night_count, 240_000 // night_count,
                                   "--compression", "zstd", "--ranges", 2)
    large_worker.terminate()
    [worker] = cluster.start(1, memory="16MiB")
    result = dataset.run_command("export", "--json", "--output", tmp_path / "month", "--ranges", 3,
                                 *dataset.get_cluster_options())
    assert json.loads(result.stdout)["maps"]["total"] == 0
    assert worker.get_peak_rss_bytes() <= (16 + 32) * MIB
    check_sorted_content(cluster.run_command("read", tmp_path / "month").stdout, parts)


def test_skipping_retracted_records_is_progress(cluster, minio_server):
    proxy = insert_s3_proxy(cluster, minio_server)
    cluster.start(1)
    dataset = Dataset(cluster, "--ranges", 4)
    for name, record_count in (("a", 90_000), ("b", 1000)):
        records = make_decimal_records(record_count, ord(name))
        records[:, 0] = ord(name)
        dataset.deliver_file(f"day/{name}.dat", records)
    dataset.run_sync()
    dataset.withdraw_file("day/a.dat")
    has_started, may_start, may_end = (threading.Event() for _ in range(3))

    def forward_after(event, request):
        has_started.set()
        event.wait(TIMEOUT_SECONDS)
        request.forward_request()

    for index, event in ((0, may_start), (3, may_end)):
        proxy.add_rule(rf"GET \S*/part-0000{index}\S*dat\s(?s:.*)(?i:range): bytes=0-\d{{7}}",
                       itertools.repeat(functools.partial(forward_after, event)))
    job_id = cluster.run_client(
        "submit", "--detach", "--input", dataset.url, "--key", KEY, "--ranges", 1,
        "--output", cluster.storage.get_url("month"))["job_id"]
    assert has_started.wait(TIMEOUT_SECONDS)
    progress = cluster.get_status(job_id)["progress"]
    may_start.set()
    cluster.wait_for_status(job_id, lambda status: status["progress"] > progress + 0.05)
    assert cluster.get_status(job_id)["reduces"]["completed"] == 0
    may_end.set()
    cluster.wait_for_job(job_id)
    check_sorted_content(read_export(cluster), [records])
