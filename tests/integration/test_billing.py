"""The manifest's JSON Schema, the Python reader and the billing example."""

import collections
import csv
import json
import shutil
import subprocess
import sys

import jsonschema
import numpy as np
import pytest

import rangesort
from support.checker import read_manifest
from support.cluster import REPOSITORY
from support.datasets import Dataset
from support.outputs import (DAMAGES, HOT_PARCEL_ID, convert_to_release_1_0, damage_range,
                             get_output_url, make_skewed_records, pin_urls, publish_records,
                             serialize_manifest)
from support.text_records import TextJob, check_text_output
from support.records import make_random_records, sort_records

pytestmark = [pytest.mark.all_storages, pytest.mark.usefixtures("storage_environment")]


def run_example(cluster, job, csv_path, shard_count, package_directory=REPOSITORY / "python"):
    return subprocess.run(
        [sys.executable, REPOSITORY / "examples/total_scans.py", get_output_url(job), csv_path,
         f"--shards={shard_count}"], capture_output=True, text=True,
        env={**cluster.environment, "PYTHONPATH": str(package_directory)})


def parse_parcel_id(text):
    return (bytes.fromhex(text[2:]) if text.startswith("0x") else text.encode()).ljust(20, b"\0")


def test_schema_describes_every_member_and_rejects_invalid_ranges(cluster):
    schema = json.loads((REPOSITORY / "docs/manifest.schema.json").read_text())
    validator = jsonschema.Draft202012Validator(schema)
    manifest = read_manifest(publish_records(cluster, make_skewed_records(1000),
                                             columns="depot=28:8:text", compression="zstd"))
    validator.validate(manifest)
    entry = manifest["ranges"][0]
    dataset = Dataset(cluster, root="nights")
    dataset.deliver_file("2027-03-01/a.dat")
    dataset.deliver_file("2027-03-01/b.dat")
    dataset.run_sync()
    dataset.withdraw_file("2027-03-01/b.dat")
    dataset.run_command("export", "--output", cluster.storage.get_url("export"),
                        *dataset.get_cluster_options())
    export = json.loads(cluster.storage.read_file("export/_manifest.json"))
    validator.validate(export)
    night = json.loads(cluster.storage.read_file("nights/2027-03-01/_manifest.json"))
    validator.validate(night)
    cluster.storage.write_file("text/a.csv", b"k\n1\nx\n")
    text_job = TextJob(cluster.storage, [b"1\n"], b"k\n", ("text",), "sorted-text",
                       ("--key", "k:int", "--max-bad-records", 1, "--unique", "k"))
    cluster.run_command("sort", *text_job.get_options(), "--workers", 1)
    text = check_text_output(text_job)
    # late_file_details is absent if it is empty.
    members = {*manifest, *night, *export, *text, "late_file_details"}
    assert members == set(schema["properties"]) == {
        *schema["required"], "columns", "compression", "omitted_files", "removed_sources",
        "late_file_details", "dataset", *schema["else"]["required"], "record_size",
        "block_record_count", "format", "block_bytes", "rejected", "source_count",
        "retracted_input", "max_row_bytes", "deduplication"}
    range_schema = schema["$defs"]["range"]
    assert {*entry, *night["ranges"][0], *text["ranges"][0]} == set(range_schema["properties"]) == {
        *range_schema["required"], "block_digest", "content_bytes", "sources", "key_samples"}
    assert not validator.is_valid({**manifest, "format_version": 1})
    for change in [{"path": "../a"}, {"path": "/a"}, {"checksum": "12"}, {"record_count": 0}]:
        assert not validator.is_valid({**manifest, "ranges": [{**entry, **change}]}), change


@pytest.mark.parametrize("key, formats", [
    ("a=0:1:int-be,b=1:2:uint-le:desc", ["i1", "<u2"]),
    ("a=0:2:int-le:desc,b=2:4:uint-be", ["<i2", ">u4"]),
    ("a=0:1:desc,b=1:8:int-be", ["S1", ">i8"])])
def test_reader_selects_by_key_of_any_type(cluster, key, formats):
    job = publish_records(cluster, make_random_records(5000, record_size=12) | 1, key=key)
    output = rangesort.SortedOutput(get_output_url(job))
    records = [record.tobytes() for record in sort_records(job.records, key)]
    keys = np.frombuffer(b"".join(records),
                         {"names": ["a", "b"], "formats": formats, "itemsize": 12}).tolist()
    assert list(output.read_records()) == records
    assert [row for array in output.read_arrays() for row in array.tolist()] == keys
    with pytest.raises(ValueError, match="is after to_key"):
        output.read_records(from_key=keys[3456], to_key=keys[1234])
    for begin, end in [(0, 4999), (1234, 3456), (1234, 1234)]:
        assert (list(output.read_records(from_key=keys[begin], to_key=keys[end]))
                == records[keys.index(keys[begin]):keys.index(keys[end])])
        assert list(output.read_records(prefix=keys[end][0])) == [
            record for record, values in zip(records, keys) if values[0] == keys[end][0]]


def test_reader_and_command_agree_on_shards(cluster):
    url = get_output_url(publish_records(cluster, make_skewed_records()))
    [url] = pin_urls(cluster, f"{url}/")
    output = rangesort.SortedOutput(url)
    for from_key, options in [(None, []), (HOT_PARCEL_ID, ["--from", f"0x{HOT_PARCEL_ID.hex()}"])]:
        for index in range(7):
            arrays = output.read_arrays(from_key=from_key, shard=(index, 7), dtype=(np.uint8, 100))
            assert b"".join(array.tobytes() for array in arrays) == cluster.run_command(
                "read", url, "--shard", f"{index}/7", *options).stdout


@pytest.mark.parametrize("range_index", [0, 3, 5])
def test_without_block_checksums_one_shard_checks_a_file_that_several_share(cluster, range_index):
    job = publish_records(cluster, make_skewed_records(hot_fraction=0))
    convert_to_release_1_0(job)
    url = damage_range(job, range_index, "corrupt")
    [pinned_url] = pin_urls(cluster, get_output_url(job))
    results = [cluster.run_command("read", pinned_url, "--shard", f"{index}/17",
                                   expected_status=None) for index in range(17)]
    [shard_index] = [index for index, result in enumerate(results) if result.returncode != 0]
    assert url in results[shard_index].stderr
    assert all("has no block checksums" in result.stderr for result in results)
    with pytest.warns(rangesort.OutputWarning, match="has no block checksums"):
        output = rangesort.SortedOutput(pinned_url)
    with pytest.raises(rangesort.DataLossError, match="checksum="):
        list(output.read_arrays(shard=(shard_index, 17)))


def test_reader_refuses_invalid_arguments(cluster, storage):
    job = publish_records(cluster, make_random_records(0))
    output = rangesort.SortedOutput(*pin_urls(cluster, get_output_url(job)))
    assert list(output.read_records(prefix="P", shard=(1, 3))) == []
    for arguments in [{"shard": (3, 3)}, {"prefix": "P" * 21}, {"prefix": ""}, {"dtype": "S99"},
                      {"from_key": ("P", 2**63)}, {"to_key": ("P", 1, 2)}]:
        with pytest.raises(ValueError):
            output.read_arrays(**arguments)
    with pytest.raises(TypeError, match="field=scan_time"):
        output.read_records(prefix=("P", "12"))
    with pytest.raises(FileNotFoundError, match="_manifest.json"):
        rangesort.SortedOutput(storage.get_url("input"))


def test_reader_refuses_damaged_or_newer_manifest(cluster, storage):
    manifest = read_manifest(publish_records(cluster, make_skewed_records()))
    for change, error_type in [({"ranges": manifest["ranges"][1:]}, rangesort.DataLossError),
                               ({"ranges": manifest["ranges"][::-1]}, rangesort.DataLossError),
                               ({"record_size": 50}, rangesort.DataLossError),
                               ({"format_version": 7}, NotImplementedError)]:
        storage.write_file("copy/_manifest.json", serialize_manifest({**manifest, **change}))
        with pytest.raises(error_type, match="_manifest.json"):
            rangesort.SortedOutput(storage.get_url("copy"))


@pytest.mark.parametrize("damage, expected_cause", DAMAGES)
def test_example_writes_nothing_from_damaged_output(cluster, tmp_path, damage, expected_cause):
    job = publish_records(cluster, make_skewed_records(hot_fraction=0))
    url = damage_range(job, -1, damage)
    result = run_example(cluster, job, tmp_path / "totals.csv", shard_count=2)
    assert result.returncode == 1 and url in result.stderr and expected_cause in result.stderr
    assert list(tmp_path.glob("*totals*")) == []


def test_example_counts_each_parcel_once_with_the_installed_package(cluster, tmp_path):
    source_directory = shutil.copytree(REPOSITORY / "python", tmp_path / "source")
    subprocess.run([sys.executable, "-m", "pip", "install", "--no-index", "--no-deps",
                    "--no-build-isolation", "--target", tmp_path / "site", source_directory],
                   check=True)
    # The hot parcel spans several files, and several arrays of one file.
    job = publish_records(cluster, make_skewed_records(270_000, hot_fraction=0.7), range_count=3)
    assert any(entry["continues_previous"] for entry in read_manifest(job)["ranges"])
    expected_totals = sorted(collections.Counter(map(bytes, job.records[:, :20])).items())
    for shard_count in (1, 9):
        csv_path = tmp_path / f"totals-{shard_count}.csv"
        result = run_example(cluster, job, csv_path, shard_count, tmp_path / "site")
        assert result.returncode == 0, result.stderr
        assert [(parse_parcel_id(row["parcel_id"]), int(row["scan_count"]))
                for row in csv.DictReader(csv_path.read_text().splitlines())] == expected_totals
    assert "already exists" in run_example(cluster, job, csv_path, 1).stderr
