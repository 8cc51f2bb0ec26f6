"""Bounds, exact keys and warnings, in the `read` command and the Python reader."""

import json
import re

import numpy as np
import pytest

import rangesort
from support.checker import read_manifest
from support.gated_job import GatedJob
from support.outputs import get_output_url, publish_records
from support.records import create_job, make_records, sort_records

pytestmark = pytest.mark.usefixtures("storage_environment")


def make_rows(rows):
    return np.frombuffer(b"".join(rows), np.uint8).reshape(len(rows), -1)


def test_bounds_in_reverse_order_are_refused(cluster):
    rows = [letter + bytes([number]) for letter in (b"A", b"B", b"C") for number in (3, 2, 1)]
    url = get_output_url(publish_records(cluster, make_rows(rows), range_count=1,
                                         key="id=0:1,time=1:1:uint-be:desc"))
    output = rangesort.SortedOutput(url)
    for from_key, to_key, expected_cause in [(("B",), ("A",), "must not be the later one"),
                                             (("B", 1), ("B", 3), "desc field"),
                                             (("B", 1), ("B",), "excludes every key")]:
        result = cluster.run_command("read", url, "--from", ",".join(map(str, from_key)),
                                     "--to", ",".join(map(str, to_key)), expected_status=2)
        assert expected_cause in result.stderr and result.stdout == b""
        with pytest.raises(ValueError, match=expected_cause):
            output.read_records(from_key=from_key, to_key=to_key)
    assert cluster.run_command("read", url, "--from", "B,3", "--to", "B,1").stdout == b"B\3B\2"
    assert list(output.read_records(from_key=("B", 3), to_key=("B", 1))) == [b"B\3", b"B\2"]
    assert cluster.run_command("read", url, "--from", "B", "--to", "B").stdout == b""


@pytest.mark.parametrize("direction", ["", ":desc"])
def test_exact_key_matches_either_padding_and_no_longer_value(cluster, direction):
    parcel_ids = (b"P1\0\0", b"P1  ", b"P1 X", b"P10 ", b"P   ")
    rows = sorted((parcel_id + depot for parcel_id in parcel_ids
                   for depot in (b"A\0", b"A ", b"AB")), reverse=bool(direction))
    url = get_output_url(publish_records(cluster, make_rows(rows), range_count=2,
                                         key=f"id=0:4{direction},depot=4:2{direction}"))
    output = rangesort.SortedOutput(url)
    for key, pattern, expected_count in [(("P1",), rb"P1(\0\0|  )..", 6),
                                         (("P1", "A"), rb"P1(\0\0|  )A[\0 ]", 4),
                                         (("P1 X", "AB"), rb"P1 XAB", 1), (("P2",), rb"P2.*", 0)]:
        expected_rows = [row for row in rows if re.fullmatch(pattern, row)]
        assert len(expected_rows) == expected_count
        assert list(output.read_records(key=key)) == expected_rows
        assert b"".join(cluster.run_command("read", *output.pinned_urls, "--key", ",".join(key),
                                            "--shard", f"{index}/2").stdout
                        for index in range(2)) == b"".join(expected_rows)


@pytest.mark.parametrize("direction", ["", ":desc"])
def test_short_leading_value_matches_either_padding_in_every_condition(cluster, direction):
    other_ids = [b"P0  ", b"P1\tX", b"P1 X", b"P10 "]
    job = publish_records(
        cluster, make_rows([parcel_id + bytes([time]) for time in range(6)
                            for parcel_id in (b"P1\0\0", b"P1  ", *other_ids)]),
        range_count=3, key=f"id=0:4{direction},time=4:1:uint-be")
    rows = list(map(bytes, sort_records(job.records, job.key)))
    output = rangesort.SortedOutput(get_output_url(job))

    def compare_row(row, time):
        if row[:4] not in other_ids:
            return row[4] - time
        return -1 if (row[:2] == b"P0") != bool(direction) else 1

    for bounds, is_selected, expected_count in [
            ({"from_key": 2, "to_key": 4},
             lambda row: compare_row(row, 2) >= 0 > compare_row(row, 4), 4),
            ({"from_key": 2}, lambda row: compare_row(row, 2) >= 0, 14 if direction else 26),
            ({"to_key": 2}, lambda row: compare_row(row, 2) < 0, 22 if direction else 10),
            ({"prefix": 2}, lambda row: compare_row(row, 2) == 0, 2)]:
        expected_rows = list(filter(is_selected, rows))
        assert len(expected_rows) == expected_count
        assert list(output.read_records(
            **{name: ("P1", time) for name, time in bounds.items()})) == expected_rows
        options = [f"--{name.removesuffix('_key')}=P1,{time}" for name, time in bounds.items()]
        assert b"".join(cluster.run_command("read", *output.pinned_urls, *options, "--shard",
                                            f"{index}/2").stdout
                        for index in range(2)) == b"".join(expected_rows)


def check_warning(cluster, job, expected_text):
    url = get_output_url(job)
    for arguments in (["read"], ["ranges"], ["verify", "--output-only"]):
        assert re.search(f"warning: .*{re.escape(expected_text)}",
                         cluster.run_command(*arguments, url).stderr)
    with pytest.warns(rangesort.OutputWarning) as caught:
        output = rangesort.SortedOutput(url)
    assert any(expected_text in str(warning.message) for warning in caught)
    return output.manifest


@pytest.mark.all_storages
def test_late_and_changed_files_are_in_the_manifest_and_reported(cluster, storage):
    gated = GatedJob(cluster, first_occurrence=1,
                     job=create_job(storage, make_records(20_000), "--ranges", 4))
    [worker] = gated.add_workers(1)
    gated.submit()
    worker.wait_for_fault("reduce.start", "block")
    late_path, changed_path = "input/late.dat", "input/scans-000001.dat"
    storage.write_file(late_path, bytes(100))
    storage.write_file(changed_path, storage.read_file(changed_path) + bytes(100))
    gated.run_to_success()

    expected = {"late_files": [storage.get_url(late_path)],
                "changed_files": [storage.get_url(changed_path)]}
    report = json.loads(cluster.run_command("verify", get_output_url(gated.job), "--json",
                                            expected_status=1).stdout)
    for name, urls in expected.items():
        assert read_manifest(gated.job)[name] == report[name] == urls
        assert list(getattr(check_warning(cluster, gated.job, urls[0]), name)) == urls


def test_failed_search_for_late_files_is_in_the_manifest_and_reported(cluster, storage):
    job = create_job(storage, make_records(1000))
    coordinator = cluster.start_coordinator(faults="coordinator.late_files=eio")
    cluster.start(1)
    cluster.run_job(job)
    assert coordinator.count_faults("coordinator.late_files") > 0
    assert check_warning(cluster, job, "may be incomplete").input_warning


@pytest.mark.filterwarnings("error", "ignore::ResourceWarning")
def test_complete_output_gives_no_warning(cluster):
    url = get_output_url(publish_records(cluster, make_records(1000)))
    assert cluster.run_command("read", url).stderr == ""
    assert rangesort.SortedOutput(url).manifest.late_files == ()
