"""Reads of several outputs, in the `read` command and the Python reader."""

import shutil
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

import rangesort
from support.checker import check_output
from support.cluster import REPOSITORY
from support.gated_job import GatedJob
from support.outputs import (HOT_PARCEL_ID, damage_range, get_output_url, make_skewed_records,
                             pin_urls, publish_records)
from support.records import (KEY, Job, create_job, make_random_records, make_records,
                             sort_records)
from support.s3_proxy import insert_s3_proxy

pytestmark = pytest.mark.usefixtures("storage_environment")


def publish_parts(cluster, parts, **fields):
    return [get_output_url(publish_records(cluster, part, range_count=3, directory=f"input-{index}",
                                           output=f"output-{index}", **fields))
            for index, part in enumerate(parts)]


def read_with_both(cluster, urls, *options, **conditions):
    content = cluster.run_command("read", *urls, *options).stdout
    output = rangesort.SortedOutput(*urls)
    arrays = list(output.read_arrays(dtype=f"V{output.manifests[0].record_size}", **conditions))
    assert all(0 < array.nbytes <= 8 * 2**20 and not array.flags.writeable for array in arrays)
    assert b"".join(array.tobytes() for array in arrays) == content
    return content


@pytest.mark.parametrize(("storage", "boundaries", "is_disjoint"), [
    ("posix", [40_000, 80_000], False), ("posix", [200, 119_500, 119_500], False),
    ("posix", [30_000, 110_000], True), ("s3", [119_000], False)], indirect=["storage"])
def test_merged_read_equals_one_sort_of_all_records(cluster, boundaries, is_disjoint):
    records = make_skewed_records(120_000, hot_fraction=0.3)
    if is_disjoint:
        records = sort_records(records, KEY)[::-1]
    urls = publish_parts(cluster, np.split(records, boundaries))
    whole_url = get_output_url(publish_records(cluster, records))
    assert read_with_both(cluster, urls) == sort_records(records, KEY).tobytes()

    urls, [whole_url] = pin_urls(cluster, *urls), pin_urls(cluster, whole_url)
    hot_key = f"0x{HOT_PARCEL_ID.hex()}"
    for options, conditions, shard_count in [
            ([], {}, 7), (["--from", f"{hot_key},0"], {"from_key": (HOT_PARCEL_ID, 0)}, 3),
            (["--key", hot_key], {"key": HOT_PARCEL_ID}, 2)]:
        for index in range(shard_count):
            shard_options = [*options, "--shard", f"{index}/{shard_count}"]
            shard = read_with_both(cluster, urls, *shard_options, **conditions,
                                   shard=(index, shard_count))
            assert shard == cluster.run_command("read", whole_url, *shard_options).stdout


def test_equal_keys_are_in_argument_order_for_any_key_type(cluster):
    key = "0:1:int-be:desc,2:2:uint-le"
    records = make_random_records(20_000, record_size=6)
    records[:, :4] &= 0x81
    parts = np.split(records, [100, 19_900])
    urls = publish_parts(cluster, parts, key=key)
    for order in ([0, 1, 2], [2, 1, 0], [2, 0]):
        assert read_with_both(cluster, [urls[index] for index in order]) == sort_records(
            np.concatenate([parts[index] for index in order]), key).tobytes()


def check_refusal(cluster, urls, expected_text):
    result = cluster.run_command("read", *urls, "--format", "csv", expected_status=2)
    assert expected_text in result.stderr and result.stdout == b""
    with pytest.raises(ValueError) as caught:
        rangesort.SortedOutput(*urls)
    assert expected_text in str(caught.value)


def sort_inputs(cluster, input_urls, output):
    url = cluster.storage.get_url(output)
    cluster.run_command("sort", *(f"--input={item}" for item in input_urls), "--output", url,
                        "--key", KEY, "--workers", 1, "--memory", cluster.storage.worker_memory)
    return url


@pytest.mark.all_storages
def test_source_file_that_two_outputs_hold_is_refused(cluster, storage):
    urls = publish_parts(cluster, np.split(make_records(3000), 3))
    first_source = storage.get_url("input-0/scans-000000.dat")
    check_refusal(cluster, [urls[0], urls[1], urls[0]], first_source)

    weekly_url = sort_inputs(cluster, urls[:2], "weekly")
    check_refusal(cluster, [weekly_url, urls[0]], first_source)
    assert len(read_with_both(cluster, [weekly_url, urls[2]])) == 3000 * 100

    storage.write_file("resent/renamed.dat", storage.read_file("input-0/scans-000000.dat"))
    check_refusal(cluster, [weekly_url, sort_inputs(cluster, [storage.get_url("resent")], "copy")],
                  "renamed.dat")


@pytest.mark.filterwarnings("ignore:.*has no block checksums")
def test_output_of_release_1_0_is_merged_and_its_sources_are_known(cluster, tmp_path):
    old_url = shutil.copytree(Path(__file__).parents[1] / "formats/version-1/finished",
                              tmp_path / "old")
    [new_url] = publish_parts(cluster, [make_records(100, seed=5)])
    assert len(read_with_both(cluster, [old_url, new_url])) == 140 * 100
    check_refusal(cluster, [sort_inputs(cluster, [old_url, new_url], "weekly"), old_url],
                  "/media/input/scans-000000.dat")


def test_outputs_in_another_order_are_refused_but_names_may_differ(cluster):
    keys = ["id=0:20", "0:20", "id=0:20:desc"]
    urls = [get_output_url(publish_records(cluster, make_records(100, seed=index), key=key,
                                           directory=f"input-{index}", output=f"output-{index}"))
            for index, key in enumerate(keys)]
    assert len(read_with_both(cluster, urls[:2])) == 200 * 100
    check_refusal(cluster, urls, "cannot be merged")
    with pytest.raises(AttributeError, match="manifests"):
        rangesort.SortedOutput(*urls[:2]).manifest


def test_corruption_of_any_merged_output_is_an_error(cluster):
    [url] = publish_parts(cluster, [make_records(1000)])
    job = publish_records(cluster, make_records(1000, seed=3))
    damaged_url = damage_range(job, 2, "corrupt")
    assert damaged_url in cluster.run_command("read", url, get_output_url(job),
                                              expected_status=1).stderr
    with pytest.raises(rangesort.DataLossError, match="checksum="):
        list(rangesort.SortedOutput(url, get_output_url(job)).read_records())


def test_late_file_is_no_longer_reported_once_a_merged_output_holds_it(cluster, storage, recwarn):
    gated = GatedJob(cluster, first_occurrence=1, job=create_job(storage, make_records(1000)))
    [worker] = gated.add_workers(1)
    gated.submit()
    worker.wait_for_fault("reduce.start", "block")
    storage.write_file("input/late.dat", make_records(10, seed=3).tobytes())
    gated.run_to_success()
    url = get_output_url(gated.job)
    late_url = sort_inputs(cluster, [storage.get_url("input/late.dat")], "late")
    assert cluster.run_command("read", url, late_url).stderr == ""
    rangesort.SortedOutput(url, late_url)
    assert len(recwarn) == 0

    [other_url] = publish_parts(cluster, [make_records(10, seed=5)])
    assert "late.dat" in cluster.run_command("read", url, other_url).stderr
    with pytest.warns(rangesort.OutputWarning, match="late.dat"):
        rangesort.SortedOutput(url, other_url)


def test_example_totals_several_outputs_as_one(cluster, tmp_path):
    records = make_records(2000)
    urls = publish_parts(cluster, np.split(records, 2))
    whole_url = get_output_url(publish_records(cluster, records))
    for name, arguments in [("merged.csv", urls), ("whole.csv", [whole_url])]:
        subprocess.run([sys.executable, REPOSITORY / "examples/total_scans.py", *arguments,
                        tmp_path / name, "--shards=3"], check=True,
                       env={**cluster.environment, "PYTHONPATH": str(REPOSITORY / "python")})
    assert (tmp_path / "merged.csv").read_text() == (tmp_path / "whole.csv").read_text()


@pytest.mark.all_storages
def test_merged_output_stays_usable_after_its_inputs_are_deleted(cluster, storage):
    urls = publish_parts(cluster, np.split(make_records(2000), 2))
    weekly_url = sort_inputs(cluster, urls, "weekly")
    repeated_url = sort_inputs(cluster, [storage.get_url("input-0")], "repeated")
    opened_output = rangesort.SortedOutput(urls[0])
    storage.delete_file("output-0/_manifest.json")
    assert "no rangesort manifest" in cluster.run_command("read", urls[0], expected_status=2).stderr
    for directory in ("input-0", "input-1", "output-0", "output-1"):
        storage.delete_directory(directory)
    with pytest.raises(rangesort.DataLossError, match="output-0"):
        opened_output.read_records()
    cluster.run_command("verify", weekly_url, "--output-only")
    check_refusal(cluster, [weekly_url, repeated_url], "input-0/scans-000000.dat")


@pytest.mark.all_storages
def test_glob_names_outputs_in_any_component(cluster, storage):
    parts = [make_records(500, seed=seed) for seed in (1, 3, 5)]
    cluster.start(1)
    glob_url = storage.get_url("sorted/*/day*")
    for index, records in enumerate(parts):
        storage.write_file(f"input-{index}/scans.dat", records.tobytes())
        job = Job(storage, records, (f"input-{index}",), f"sorted/03/day-{index}")
        job_id = cluster.run_job(job)["job_id"]
        check_output(job)
    assert cluster.run_job(job)["job_id"] == job_id
    storage.write_file("sorted/03/day.log", b"no output")
    assert cluster.run_command("read", glob_url).stdout == sort_records(
        np.concatenate(parts), job.key).tobytes()

    result = cluster.run_command("read", storage.get_url("sorted/04*"), expected_status=2)
    assert "matches no output" in result.stderr
    storage.delete_file("sorted/03/day-1/_manifest.json")
    assert "day-1 is not the output of a finished job" in cluster.run_command(
        "read", glob_url, expected_status=2).stderr


def test_sort_of_outputs_keeps_their_common_columns(cluster, storage):
    cluster.start(1)
    for index, columns in enumerate(["depot=28:8:text", "depot=28:8:text", "site=28:4"]):
        cluster.run_job(create_job(storage, make_records(100, seed=2 * index), "--columns", columns,
                                   directory=f"input-{index}", output=f"day-{index}"))
    for name, inputs, options, expected_columns in [
            ("equal", ("day-0", "day-1"), (), "depot=28:8:text"),
            ("chosen", ("day-0", "day-1"), ("--columns", "a=30:2:text"), "a=30:2:text"),
            ("different", ("day-0", "day-2"), (), "")]:
        job = Job(storage, make_records(1), inputs, name, options=options)
        result = cluster.run_command("submit", *cluster.get_coordinator_option(),
                                     *job.get_options())
        assert rangesort.SortedOutput(get_output_url(job)).manifest.columns == expected_columns
        assert ("choose with --columns" in result.stderr) == (name == "different")


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_lookup_opens_and_searches_the_outputs_concurrently(cluster, minio_server):
    """Each kind of request is answered only once it has arrived for every output."""
    def wait_for_all_outputs(request):
        barrier.wait()
        request.forward_request()

    parts = [make_records(3000, parcel_count=10, seed=seed) for seed in (1, 3, 5)]
    urls = publish_parts(cluster, parts)
    barrier = threading.Barrier(len(urls), timeout=10)
    proxy = insert_s3_proxy(cluster, minio_server)
    rules = [proxy.add_rule(pattern, [wait_for_all_outputs] * len(urls)) for pattern in (
        r"^GET \S*/_manifest.json", r"^GET \S*/_inputs\S*json", r"^HEAD \S*/part-")]
    parcel_id = parts[0][0, :20].tobytes()
    records = sort_records(np.concatenate(parts), KEY)
    assert cluster.run_command("read", *urls, "--key", f"0x{parcel_id.hex()}").stdout == b"".join(
        record for record in map(bytes, records) if record.startswith(parcel_id))
    assert not barrier.broken and all(rule.match_count == len(urls) for rule in rules)
