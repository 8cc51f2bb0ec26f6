"""Output and exit status of `generate`, `verify`, `ranges` and `read`."""

import csv
import json
import signal
import subprocess
import zlib

import pytest

from support.checker import check_output
from support.cluster import BINARY
from support.outputs import pin_urls
from support.records import Job, read_records, sort_records


def run_json_command(cluster, *arguments, **options):
    return json.loads(cluster.run_command(*arguments, "--json", **options).stdout)


def decode_key(record):
    return record[:20].decode(), int.from_bytes(record[20:28], "big", signed=True)


def format_key(record):
    return "{},{}".format(*decode_key(record))


@pytest.fixture
def output_url(storage):
    return storage.get_url("output")


@pytest.fixture
def records(cluster, storage):
    """Generates and sorts scan events, and returns the output's records."""
    summary = run_json_command(cluster, "generate", "--output", storage.get_url("input"),
                               "--size", "1MB")
    job = Job(storage, read_records(storage, storage.list_files("input")), key=summary["key"])
    assert summary["record_count"] == len(job.records) == 10_000
    cluster.run_command("sort", *job.get_options(), "--ranges", 3, "--workers", 1)
    check_output(job)
    return [record.tobytes() for record in sort_records(job.records, job.key)]


def test_generate_on_workers_equals_local_result(cluster, storage):
    cluster.start(2)
    options = ["--size", "3MB", "--seed", 7, "--distribution", "uniform"]
    cluster.run_command("generate", "--output", storage.get_url("local"), *options)
    cluster.run_client("generate", "--output", storage.get_url("remote"), *options,
                       environment={"RANGESORT_FAULTS": "output.write=eio"})
    local, remote = (read_records(storage, storage.list_files(name)).tobytes()
                     for name in ("local", "remote"))
    assert len(local) == 3_000_000
    assert local == remote


@pytest.mark.parametrize("on_workers", [False, True])
def test_verify_reports_checksums_and_corruption(cluster, storage, records, output_url, on_workers):
    arguments = ["verify", output_url]
    if on_workers:
        cluster.start(2)
        arguments += cluster.get_coordinator_option()
    expected_checksum = f"{sum(map(zlib.crc32, records)):x}"
    report = run_json_command(cluster, *arguments, "--input", storage.get_url("input"))
    assert (report["ok"], report["valsort_checksum"]) == (True, expected_checksum)
    assert expected_checksum.encode() in cluster.run_command(*arguments).stdout

    content = bytearray(storage.read_file("output/part-00001.dat"))
    content[150] ^= 1
    storage.write_file("output/part-00001.dat", content)
    report = run_json_command(cluster, *arguments, expected_status=1)
    assert not report["ok"]
    assert "part-00001.dat" in report["problems"][0]
    error = run_json_command(cluster, "read", output_url, expected_status=1)["error"]
    assert "part-00001.dat" in error["message"]


def test_ranges_lists_urls_and_decoded_keys(cluster, storage, records, output_url):
    ranges = run_json_command(cluster, "ranges", output_url)["ranges"]
    rows = cluster.run_command("ranges", output_url).stdout.decode().splitlines()[1:]
    assert len(ranges) == len(rows) == 3
    for index, (entry, row) in enumerate(zip(ranges, rows)):
        assert entry["url"] == row.split()[0] == f"{output_url}/part-{index:05}.dat"
        assert entry["first_key"] in row
    assert ranges[0]["first_key"] == format_key(records[0])
    assert ranges[-1]["last_key"] == format_key(records[-1])
    storage.delete_file("output/part-00002.dat")
    assert "part-00002.dat" in cluster.run_command("ranges", output_url, expected_status=1).stderr


def test_read_selects_records(cluster, records, output_url):
    [pinned_url] = pin_urls(cluster, output_url)

    def read_output(*options):
        return cluster.run_command("read", pinned_url, *options).stdout

    lower, upper = records[2000], records[8000]
    assert read_output() == b"".join(records)
    assert read_output("--shard", "0/2") + read_output("--shard", "1/2") == b"".join(records)
    assert read_output("--from", format_key(lower), "--to", format_key(upper)) == b"".join(
        record for record in records if decode_key(lower) <= decode_key(record) < decode_key(upper))
    assert read_output("--prefix", lower[:20].decode()) == b"".join(
        record for record in records if record[:20] == lower[:20])


def test_read_formats(cluster, records, output_url):
    text = cluster.run_command("read", output_url, "--format", "csv").stdout.decode()
    keys = [(row["parcel_id"], int(row["scan_time"])) for row in csv.DictReader(text.splitlines())]
    assert keys == list(map(decode_key, records))
    empty = cluster.run_command("read", output_url, "--format", "csv", "--prefix", "absent")
    assert empty.stdout == b"parcel_id,scan_time,payload\n"
    assert run_json_command(cluster, "read", output_url) == {
        "records": [{"key": format_key(record), "hex": record.hex()} for record in records],
        "record_count": len(records), "error": None}


def test_read_fails_if_standard_output_is_full(records, output_url):
    with open("/dev/full", "wb") as device:
        result = subprocess.run([BINARY, "read", output_url], stdout=device, stderr=subprocess.PIPE)
    assert result.returncode == 1
    assert b"No space left on device" in result.stderr


def test_read_ends_silently_when_its_reader_exits(records, output_url):
    """Unlike the raw records, their hex digits exceed the capacity of the pipe."""
    with subprocess.Popen([BINARY, "read", output_url, "--json"], stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as process:
        assert process.stdout.read(100).startswith(b'{"records":[{')
        process.stdout.close()
        assert process.stderr.read() == b""
    assert process.returncode == -signal.SIGPIPE
