"""`--columns`, and typed CSV and JSON Lines."""

import csv
import io
import json

import pytest

from support.checker import read_manifest
from support.outputs import get_output_url, publish_records
from support.records import create_job, make_records, sort_records
from support.typed_records import COLUMNS, KEY, ROWS, TEXTS, make_typed_records


def read_csv(cluster, *arguments):
    text = cluster.run_command("read", *arguments, "--format", "csv").stdout.decode()
    return list(csv.DictReader(io.StringIO(text)))


def read_json_lines(cluster, *arguments):
    text = cluster.run_command("read", *arguments, "--format", "jsonl").stdout
    return list(map(json.loads, text.splitlines()))


def test_rows_have_typed_key_fields_and_columns(cluster):
    job = publish_records(cluster, make_typed_records(), key=KEY, columns=COLUMNS)
    url = get_output_url(job)
    assert read_manifest(job)["columns"] == COLUMNS
    assert read_json_lines(cluster, url) == ROWS
    assert read_csv(cluster, url) == [
        {**{name: str(value) for name, value in row.items()}, "note": text}
        for row, (_, _, text) in zip(ROWS, TEXTS)]
    assert read_json_lines(cluster, url, "--key", "P03") == [ROWS[3]]
    assert cluster.run_command("read", url, "--key", "P", "--format", "csv").stdout == (
        b"id,time,note,weight,count,flags\n")


def test_read_chooses_columns_and_the_type_of_a_key_field(cluster):
    url = get_output_url(publish_records(cluster, make_typed_records(), key="6:12", range_count=1))
    assert read_json_lines(cluster, url)[0] == {"field_0": " " * 12}
    assert read_json_lines(cluster, url, "--columns", "4:2:int-be, field_0=6:12:TEXT")[0] == {
        "field_0": "", "column_0": -3}
    assert read_csv(cluster, url, "--columns", "field_0=6:12:text")[0] == {"field_0": ""}


def test_rows_of_many_batches_are_in_order(cluster):
    job = publish_records(cluster, make_records(100_000), columns="tail=92:8:uint-le")
    expected_values = sort_records(job.records, job.key)[:, 92:].copy().view("<u8").ravel().tolist()
    url = get_output_url(job)
    assert [int(row["tail"]) for row in read_csv(cluster, url)] == expected_values
    assert [row["tail"] for row in read_json_lines(cluster, url)] == expected_values


def test_merged_outputs_must_not_have_different_columns(cluster):
    urls = [get_output_url(publish_records(cluster, make_records(10, seed=index), columns=columns,
                                           directory=f"input-{index}", output=f"output-{index}"))
            for index, columns in enumerate([None, "a=30:1:int-be", "a=31:1:int-be"])]
    assert list(read_csv(cluster, *urls[:2])[0]) == ["parcel_id", "scan_time", "a"]
    assert "choose with --columns" in cluster.run_command("read", *urls, "--format", "csv",
                                                          expected_status=2).stderr
    assert len(read_csv(cluster, *urls, "--columns", "b=40:2")) == 30


def test_columns_are_a_configuration_key(cluster, storage, tmp_path):
    job = create_job(storage, make_records(10))
    (tmp_path / "job.toml").write_text('columns = ["depot = 28:8:Text", "36:4:uint-le:desc"]\n')
    cluster.run_command("sort", *job.get_options(), "--config", tmp_path / "job.toml",
                        "--workers", 1)
    assert read_manifest(job)["columns"] == "depot=28:8:text,column_1=36:4:uint-le"


@pytest.mark.parametrize("option, value, expected_cause", [
    ("--columns", "a=99:2:text", "exceeds record_size=100"),
    ("--columns", "a=30:3:int-be", "1, 2, 4"), ("--columns", "a=30:4:float", "is not text, bytes"),
    ("--columns", "a=30:1,a=31:1", "two columns"), ("--columns", "id=30:20", "key field"),
    ("--key", "0:20:text", "is not bytes")])
def test_invalid_columns_are_refused(cluster, storage, option, value, expected_cause):
    options = {"--input": storage.get_url("input"), "--output": storage.get_url("output"),
               "--key": "id=0:20", option: value}
    assert expected_cause in cluster.run_command(
        "sort", *(f"{name}={text}" for name, text in options.items()), expected_status=2).stderr


def test_repeated_job_says_that_it_keeps_its_columns(cluster):
    job = publish_records(cluster, make_records(10))
    result = cluster.run_command("sort", *job.get_options(), "--columns", "a=30:1", "--workers", 1)
    assert "keeps the --columns" in result.stderr and "columns" not in read_manifest(job)
