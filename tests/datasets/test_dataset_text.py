"""Datasets of lines, CSV, TSV and JSON Lines."""

import itertools
import json
import random
import re
import shlex

import pytest

from support.compressors import compress_gzip
from support.datasets import Dataset
from support.pending_files import list_pending_files
from support.text_outputs import encode_rows, get_format_options, get_order, make_scans
from support.text_records import EXTENSIONS

REPLACE = ("--changed-files", "replace")
INCOMPLETE = 4


class TextDataset(Dataset):
    def __init__(self, cluster, format_name="csv"):
        super().__init__(cluster)
        self.format_name = format_name
        self.generator = random.Random(format_name)
        cluster.start(1)

    def get_sync_arguments(self, *options):
        format_options = () if "--key" in options else get_format_options(self.format_name)
        return ["dataset", "sync", "--input", self.get_file_url("{partition}"),
                "--output", self.url, *format_options, *self.get_cluster_options(), *options]

    def write_content(self, path, content):
        self.cluster.storage.write_file(self.get_file_path(path), content)

    def deliver_rows(self, name, rows=None, suffix=""):
        rows = make_scans(self.generator, 300) if rows is None else rows
        content = encode_rows(self.format_name, rows)
        self.write_content(f"{name}.{EXTENSIONS[self.format_name]}{suffix}",
                           compress_gzip(content) if suffix else content)
        return rows

    def check_rows(self, parts, *options):
        rows = sorted(itertools.chain(*parts), key=get_order)
        assert self.run_read(*options).stdout == encode_rows(self.format_name, rows)

    def verify_records(self, *options):
        return json.loads(self.cluster.run_command("verify", "--json", self.url, *options).stdout)

    def list_pending_reasons(self):
        return dict(list_pending_files(self))


@pytest.mark.all_storages
@pytest.mark.parametrize("format_name", ["csv", "jsonl", "lines"])
def test_late_files_copies_corrections_and_withdrawals(cluster, storage, format_name):
    dataset = TextDataset(cluster, format_name)
    extension = EXTENSIONS[format_name]
    a, b = dataset.deliver_rows("d1/a"), dataset.deliver_rows("d1/b", suffix=".gz")
    c = dataset.deliver_rows("d2/c")
    dataset.run_sync()
    first_version = dataset.get_version()
    dataset.run_sync()
    assert dataset.get_version() == first_version

    late = dataset.deliver_rows("d1/late", suffix=".gz")
    dataset.deliver_rows("d2/copy", a, suffix=".gz")
    dataset.deliver_rows("d3/copy", b)
    dataset.run_sync()
    dataset.check_rows([a, b, late, c])
    dataset.check_rows([a, b, late], "--partition", "d1")
    dataset.check_rows([], "--partition", "d3")
    dataset.check_rows([[row for row in a + b + late + c if row[0] == "hub"]], "--key", "hub")

    corrected = dataset.deliver_rows("d2/c", [*c[:-1], ("new", 1, "")])
    dataset.run_sync(expected_status=INCOMPLETE)
    assert dataset.list_pending_reasons() == {f"d2/c.{extension}": "changed"}
    dataset.run_sync(*REPLACE)
    dataset.check_rows([a, b, late, corrected])
    assert dataset.verify_records()["input_record_count"] == 1200
    report = dataset.verify_records("--input", dataset.get_file_url("*"))
    assert report["input_record_count"] == 1200

    dataset.delete_file(f"d1/a.{extension}")  # The rebuild reads its copy.
    dataset.withdraw_file(f"d1/b.{extension}.gz")
    dataset.run_sync()
    dataset.check_rows([a, late, corrected])
    dataset.check_rows([a, b, c], "--as-of", first_version)
    assert dataset.verify_records("--partition", "d1")["record_count"] == 600
    assert dataset.verify_records("--as-of", first_version, "--output-only")["record_count"] == 900
    assert [entry["record_count"] for entry in dataset.get_status()["partitions"]] == [600, 300, 0]


def test_first_partition_fixes_the_columns(cluster):
    dataset = TextDataset(cluster)
    dataset.write_content("d0/_empty", b"")
    a = dataset.deliver_rows("d1/a")
    dataset.run_sync()
    reordered = b"depot,note,weight\r\nd1,x,5\r\n"
    dataset.write_content("d1/late.csv", reordered)
    dataset.write_content("d2/b.csv", reordered.replace(b"x", b"y"))
    assert dataset.run_sync(expected_status=None).returncode != 0
    assert dataset.list_pending_reasons()["d1/late.csv"] == "omitted"
    dataset.check_rows([a])
    dataset.write_content("d1/late.csv", b'"depot",weight,note\r\nd1,5,x\r\n')
    dataset.write_content("d2/b.csv", b'depot,"weight",note\r\nd1,5,y\r\n')
    dataset.run_sync(expected_status=4)
    assert dataset.list_pending_reasons() == {"d1/late.csv": "unrepaired"}
    dataset.run_command("acknowledge", "--file", dataset.get_file_url("d1/late.csv"))
    dataset.check_rows([a, [("d1", 5, "x"), ("d1", 5, "y")]])
    dataset.check_rows([[("d1", 5, "y")]], "--partition", "d2")
    result = dataset.run_sync("--partition", "d2", "--null", "NA", expected_status=None)
    assert "null=NA" in result.stderr


def test_files_with_only_a_header_are_empty(cluster):
    dataset = TextDataset(cluster)
    a = dataset.deliver_rows("d1/a")
    for name in ("d1/b", "d1/c", "d1/late"):
        dataset.deliver_rows(name, [])
        dataset.run_sync()
    assert dataset.list_outputs() == ["d1"]
    b = dataset.deliver_rows("d1/b")
    dataset.run_sync()
    dataset.check_rows([a, b])
    assert dataset.verify_records()["input_record_count"] == 600
    dataset.deliver_rows("d1/a", [])
    dataset.run_sync(*REPLACE)
    dataset.check_rows([b])
    dataset.verify_records()


def test_file_that_is_sent_again_with_a_byte_order_mark_is_unchanged(cluster):
    dataset = TextDataset(cluster)
    a = dataset.deliver_rows("d1/a")
    dataset.run_sync()
    dataset.write_content("d1/a.csv", b"\xef\xbb\xbf" + encode_rows("csv", a)[:-2])
    dataset.run_sync()
    assert dataset.verify_records()["input_record_count"] == 300


def test_copy_with_other_line_ends_is_never_sorted_twice(cluster):
    dataset = TextDataset(cluster, "jsonl")
    a, b = dataset.deliver_rows("d1/a"), dataset.deliver_rows("d1/b")
    content = encode_rows("jsonl", a).replace(b"\n", b"\r\n")
    dataset.write_content("d1/first.jsonl", content)
    dataset.run_sync("--duplicate-files", "skip", expected_status=INCOMPLETE)
    dataset.write_content("d1/late.jsonl", content)
    dataset.run_sync("--allow-overlap", "*", expected_status=INCOMPLETE)
    assert dataset.list_pending_reasons() == {"d1/first.jsonl": "overlapping",
                                              "d1/late.jsonl": "overlapping"}
    dataset.check_rows([a, b])
    assert dataset.verify_records("--input", dataset.get_file_url("d1"))["record_count"] == 600
    for name in ("first", "late"):
        dataset.delete_file(f"d1/{name}.jsonl")
        dataset.run_command("acknowledge", "--file", dataset.get_file_url(f"d1/{name}.jsonl"),
                            expected_status=None)

    dataset.write_content("d1/a.jsonl", content)
    dataset.run_sync(expected_status=INCOMPLETE)
    assert dataset.list_pending_reasons()["d1/a.jsonl"] == "changed"
    dataset.run_sync(*REPLACE)
    dataset.withdraw_file("d1/b.jsonl")
    assert dataset.run_read().stdout == encode_rows("jsonl", sorted(a, key=get_order)).replace(
        b"\n", b"\r\n")
    dataset.write_content("d1/again.jsonl", encode_rows("jsonl", b).replace(b"\n", b"\r\n"))
    dataset.run_sync()
    assert dataset.verify_records()["record_count"] == 300


def test_malformed_file_is_pending_until_it_is_repaired(cluster):
    dataset = TextDataset(cluster)
    a = dataset.deliver_rows("d1/a")
    assert "only whole files" in dataset.run_sync("--max-bad-records", 1, expected_status=2).stderr
    dataset.run_sync()
    b, c = make_scans(dataset.generator, 300), make_scans(dataset.generator, 300)
    for name, rows in (("b", b), ("c", c)):
        dataset.deliver_rows(f"d1/{name}", [*rows[:5], ("d1", "heavy", ""), *rows[6:]])
    dataset.run_sync(expected_status=INCOMPLETE)
    assert dataset.list_pending_reasons() == {"d1/b.csv": "omitted", "d1/c.csv": "omitted"}
    dataset.deliver_rows("d1/b", b)
    unrelated = dataset.deliver_rows("d1/c")
    dataset.run_sync(expected_status=INCOMPLETE)
    assert dataset.list_pending_reasons() == {"d1/c.csv": "unrepaired"}
    dataset.check_rows([a, b, unrelated])


def test_range_file_and_part_of_a_file_are_not_sorted_again(cluster, storage):
    dataset = TextDataset(cluster)
    a = dataset.deliver_rows("d1/a")
    dataset.run_sync("--ranges", 2)
    dataset.write_content("d1/range.csv", storage.read_file("sorted/d1/part-00001.csv"))
    dataset.deliver_rows("d1/start", a[:200])
    dataset.run_sync(expected_status=INCOMPLETE)
    assert set(dataset.list_pending_reasons().values()) == {"overlapping"}
    dataset.check_rows([a])


def test_damaged_output_is_reported_and_rebuilt(cluster, storage):
    dataset = TextDataset(cluster)
    a = dataset.deliver_rows("d1/a")
    dataset.run_sync("--ranges", 2)
    content = storage.read_file("sorted/d1/part-00001.csv")
    storage.write_file("sorted/d1/part-00001.csv", content[:-3] + b"?\r\n")
    assert "part-00001.csv" in dataset.run_sync(expected_status=None).stderr
    assert list(dataset.list_pending_reasons().values()) == ["damaged"]
    dataset.delete_output("d1")
    dataset.run_sync("--rebuild", "d1")
    dataset.check_rows([a])
    dataset.delete_output("d1")
    dataset.run_sync("--rebuild", "d1", "--key", "note")
    assert dataset.run_read().stdout == encode_rows("csv", sorted(a, key=lambda row: row[2]))


def test_first_partition_may_have_no_records(cluster):
    dataset = TextDataset(cluster)
    dataset.write_content("d1/a.csv", b"")
    dataset.run_sync("--allow-empty")
    dataset.deliver_rows("d2/b", [])
    dataset.run_sync("--allow-empty")
    dataset.check_rows([])
    # The first file with records decides the columns.
    content = b"depot,note,weight\r\nd1,x,5\r\n"
    dataset.write_content("d1/a.csv", content)
    dataset.deliver_rows("d1/c")
    dataset.run_sync(expected_status=INCOMPLETE)
    assert dataset.list_pending_reasons() == {"d1/c.csv": "omitted"}
    assert dataset.run_read().stdout == content


def test_standalone_output_is_adopted(cluster):
    dataset = TextDataset(cluster)
    a = dataset.deliver_rows("d1/a")
    cluster.run_client("submit", "--input", dataset.get_file_url("d1"), "--output",
                       f"{dataset.url}/d1", *get_format_options("csv"))
    dataset.run_command("init")
    late = dataset.deliver_rows("d1/late")
    dataset.deliver_rows("d1/copy", a)
    dataset.run_sync()
    dataset.check_rows([a, late])
    assert dataset.verify_records()["input_record_count"] == 600


@pytest.mark.parametrize("options", [(), ("--include", "*.jsonl")], ids=["plain", "included"])
def test_first_output_of_a_series_needs_each_key_field(cluster, options):
    def run_sync(key, expected_status):
        return dataset.run_sync("--key", key, *options, expected_status=expected_status)

    dataset = TextDataset(cluster, "jsonl")
    dataset.write_content("d1/a.jsonl", b'{"id":"P1"}\n{"id":"P2"}\n')
    assert "--include a.jsonl" in run_sync("id,time:int", 1).stderr
    dataset.write_content("d2/a.jsonl", b'{"id":"P3"}\n')
    dataset.write_content("d2/b.jsonl", b'{"id":"P4","time":1}\n')
    assert "has the key's field tme" in run_sync("id,tme:int", 1).stderr
    # It commits only d2, whose failed job has left its transaction open.
    assert "first sync that partition" in run_sync("id,time:int", INCOMPLETE).stderr
    dataset.write_content("d2/late.jsonl", b'{"id":"P5"}\n')
    run_sync("id,time:int", 0)
    assert dataset.run_read("--unique", "id,time", "--strict").stdout.count(b"\n") == 5


def test_inclusion_by_name_starts_a_series_without_an_optional_key_field(cluster):
    dataset = TextDataset(cluster, "jsonl")
    dataset.write_content("d1/a[1].jsonl", b'{"id":"P1"}\n')
    dataset.write_content("d1/b.jsonl", b'{"id":"P2"}\n')
    error = dataset.run_sync("--key", "id,time:int", expected_status=1).stderr
    option = shlex.split(re.search(r"pass (--include \S+)", error)[1])
    dataset.run_sync("--key", "id,time:int", *option)
    dataset.write_content("d2/c.jsonl", b'{"id":"P3"}\n')
    dataset.run_sync("--key", "id,time:int")
    assert dataset.run_read("--strict").stdout.count(b"\n") == 3
