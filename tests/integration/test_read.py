"""The `ranges` and `read` commands."""

import csv
import io
import json

import numpy as np
import pytest

from support.checker import read_manifest
from support.outputs import (DAMAGES, HOT_PARCEL_ID, damage_range, get_output_url,
                             make_skewed_records, pin_urls, publish_records)
from support.records import sort_records

pytestmark = pytest.mark.all_storages


def read_output(cluster, job, *options):
    return cluster.run_command("read", get_output_url(job), *options).stdout


def make_text_records(rows):
    content = b"".join(parcel_id.ljust(20, b"\0") + scan_time.to_bytes(8, "big", signed=True)
                       + payload.ljust(72, b"\0") for parcel_id, scan_time, payload in rows)
    return np.frombuffer(content, np.uint8).reshape(-1, 100)


def test_selects_by_interval_and_prefix(cluster):
    rows = [(b"P%05d" % number, scan_time, b"scan")
            for number in range(0, 4000, 2) for scan_time in (-5, 0, 7)]
    job = publish_records(cluster, make_text_records(rows[::-1]))
    for options, predicate in [
            ([], lambda key: True),
            (["--prefix", "P01234"], lambda key: key[0] == b"P01234"),
            (["--prefix", "P01235"], lambda key: False),
            (["--prefix", "0x503031"], lambda key: key[0].startswith(b"P01")),
            (["--prefix", "P00010,-5"], lambda key: key == (b"P00010", -5)),
            (["--from", "P00100,0", "--to", "P03000,7"],
             lambda key: (b"P00100", 0) <= key < (b"P03000", 7)),
            (["--to", "P00002"], lambda key: key[0] == b"P00000"),
            (["--from", "Q"], lambda key: False)]:
        expected_records = make_text_records(row for row in rows if predicate(row[:2]))
        assert read_output(cluster, job, *options) == expected_records.tobytes(), options


def test_shards_hold_each_parcel_once(cluster):
    job = publish_records(cluster, make_skewed_records(90_000))
    assert any(entry["continues_previous"] for entry in read_manifest(job)["ranges"])
    [url] = pin_urls(cluster, get_output_url(job))
    for shard_count in (1, 4, 11):
        shards = [cluster.run_command("read", url, "--shard", f"{index}/{shard_count}").stdout
                  for index in range(shard_count)]
        assert b"".join(shards) == sort_records(job.records, job.key).tobytes()
        assert sum(HOT_PARCEL_ID in shard for shard in shards) == 1
        shards = [shard for shard in shards if shard]
        assert len(shards) > shard_count // 2
        assert all(left[-100:-80] != right[:20] for left, right in zip(shards, shards[1:]))


def test_csv_keeps_text_as_text(cluster):
    job = publish_records(cluster, make_text_records([
        (b"=1+1", -3, 'Zoë said "a,b"'.encode()), (b"P1", 2, b"@sum\n\xff\\")]), range_count=1)
    text = read_output(cluster, job, "--format", "csv").decode()
    assert list(csv.reader(io.StringIO(text))) == [
        ["parcel_id", "scan_time", "payload"],
        ["'=1+1", "-3", 'Zoë said "a,b"'],
        ["P1", "2", r"'@sum\x0a\xff\\"]]


def test_ranges_lists_urls_and_keys_that_read_accepts(cluster):
    job = publish_records(cluster, make_skewed_records())
    ranges = json.loads(cluster.run_command("ranges", get_output_url(job), "--json").stdout)
    for listed, entry in zip(ranges["ranges"], read_manifest(job)["ranges"], strict=True):
        path = f"{job.output}/{entry['path']}"
        assert listed["url"] == job.storage.get_url(path)
        records = read_output(cluster, job, "--prefix", listed["first_key"])
        assert records[:28] == job.storage.read_file(path)[:28]


@pytest.mark.parametrize("damage, expected_cause", DAMAGES)
def test_damaged_file_is_an_error(cluster, damage, expected_cause):
    job = publish_records(cluster, make_skewed_records())
    url = damage_range(job, -1, damage)
    result = cluster.run_command("read", get_output_url(job), expected_status=1)
    assert url in result.stderr and expected_cause in result.stderr
    assert sort_records(job.records, job.key).tobytes().startswith(result.stdout)
    if damage != "corrupt":
        assert result.stdout == b""
        assert url in cluster.run_command("ranges", get_output_url(job), expected_status=1).stderr


def test_invalid_arguments_are_refused(cluster):
    job = publish_records(cluster, make_skewed_records(1000))
    url = get_output_url(job)
    for arguments, expected_cause in [([url, "--shard", "4/4"], "4/4"),
                                      ([url, "--prefix", "P" * 21], "length=20"),
                                      ([url, "--from", "P1,noon"], "noon"),
                                      ([url, "--to", "P1,2,3"], "field_count=2"),
                                      ([job.storage.get_url("input")], "_manifest.json")]:
        result = cluster.run_command("read", *arguments, "--format", "csv", expected_status=2)
        assert expected_cause in result.stderr and result.stdout == b""
