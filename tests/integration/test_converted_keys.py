"""Keys and columns of the types float, packed and zoned in records of fixed width."""

import csv
import dataclasses
import io
import json
import math
import random
import struct

import pytest
import rangesort

from support.arrow_python import run_arrow_code
from support.checker import check_no_output, read_manifest
from support.cluster import BINARY
from support.duplicates import check_content
from support.text_records import Field, TextJob, sort_by_values

FLOAT_FORMATS = {("float-be", 4): ">f", ("float-le", 4): "<f", ("float-be", 8): ">d",
                 ("float-le", 8): "<d"}
TYPES = [*FLOAT_FORMATS, ("packed", 1), ("packed", 5), ("packed", 19), ("zoned", 1), ("zoned", 9),
         ("zoned", 38)]


@dataclasses.dataclass(frozen=True)
class FixedField(Field):
    length: int = 0

    def make_value(self, generator):
        """Returns the stored bytes, and their number. Equal numbers often have other bytes."""
        if self.type == "bytes":
            value = bytes(generator.choices(b"ab", k=self.length))
            return value, value
        if float_format := FLOAT_FORMATS.get((self.type, self.length)):
            stored = generator.choice([generator.randbytes(self.length), b"\xff" * self.length, *(
                struct.pack(float_format, number) for number in (
                    generator.choice([0.0, -0.0, math.inf, -math.inf, math.nan, 1e-45, -1e-45]),
                    generator.randint(-30, 30) / 10))])
            return stored, struct.unpack(float_format, stored)[0]
        digit_count = 2 * self.length - 1 if self.type == "packed" else self.length
        number = generator.choice([0, 10**digit_count - 1, generator.randrange(10),
                                   generator.randrange(10**generator.randint(1, digit_count))])
        digits, sign = f"{number:0{digit_count}}", generator.choice("abcdef")
        text = digits + sign if self.type == "packed" else (
            "".join(f"f{digit}" for digit in digits[:-1]) + sign + digits[-1])
        return bytes.fromhex(text), -number if sign in "bd" else number


def get_order(value):
    """All NaNs are equal and last."""
    return (1, 0) if value != value else (0, value)


class Table:
    def __init__(self, generator, fields, record_count, gap_bytes=3):
        self.fields, self.records, self.rows = fields, [], []
        for _ in range(record_count):
            pairs = [field.make_value(generator) for field in fields]
            self.records.append(b"".join(generator.randbytes(gap_bytes) + stored
                                         for stored, _ in pairs))
            self.rows.append([value for _, value in pairs])
        self.specifications, offset = [], 0
        for index, field in enumerate(fields):
            self.specifications.append(
                field.format(f"f{index}={offset + gap_bytes}:{field.length}"))
            offset += gap_bytes + field.length
        self.options = ("--key", ",".join(self.specifications), "--record-size", offset,
                        "--record-terminator", "none", "--duplicate-files", "keep")
        self.sorted_pairs = sort_by_values(
            list(zip(self.records, self.rows)), [list(map(get_order, row)) for row in self.rows],
            fields)

    def make_job(self, storage, *options, **job_fields):
        return TextJob(storage, [record for record, _ in self.sorted_pairs],
                       options=(*self.options, *options), **job_fields)


def run_job(cluster, job):
    cluster.run_job(job)
    url = job.storage.get_url(job.output)
    check_content(cluster.run_command("read", url).stdout, job.sorted_records)
    cluster.run_command("verify", url)
    return url


@pytest.mark.parametrize("seed", range(12))
def test_random_keys_sort_and_merge_by_value(cluster, storage, seed):
    generator = random.Random(seed)
    types = [TYPES[seed % len(TYPES)], *generator.sample([*TYPES, ("bytes", 3)], seed % 3)]
    generator.shuffle(types)
    fields = [FixedField(name, generator.random() < 0.5, length=length) for name, length in types]
    table = Table(generator, fields, 30_000, gap_bytes=generator.choice([0, 3, 40]))
    cluster.start(2)
    for index in range(2):
        storage.write_file(f"input/{index}.dat", b"".join(table.records[index * 15_000:][:15_000]))
        cluster.run_job(table.make_job(storage, "--ranges", 3, inputs=(f"input/{index}.dat",),
                                       output=f"half-{index}"))
    job = table.make_job(storage, "--ranges", 7, "--compression",
                         generator.choice(["none", "zstd", "columns"]))
    run_job(cluster, job)
    assert read_manifest(job)["format_version"] == 6
    run_job(cluster, job.replace(inputs=("half-0", "half-1"), output="merged"))
    check_content(cluster.run_command("read", storage.get_url("half-0"), storage.get_url("half-1"),
                                      "--duplicate-files", "keep").stdout, job.sorted_records)
    first_records = {}
    for record, row in table.sorted_pairs:
        first_records.setdefault(get_order(row[0]), record)
    run_job(cluster, table.make_job(storage, "--unique", "f0", "--ranges", 4,
                                    output="unique").replace(
                                        sorted_records=list(first_records.values())))


def sort_table(cluster, storage, type_name, length, is_descending=False):
    field = FixedField(type_name, is_descending, length=length)
    table = Table(random.Random(length), [field], 2000)
    storage.write_file("input/a.dat", b"".join(table.records))
    cluster.start(1)
    return table, run_job(cluster, table.make_job(storage, "--ranges", 3))


def parse_number(field, text):
    if float_format := FLOAT_FORMATS.get((field.type, field.length)):
        return get_order(struct.unpack(float_format, struct.pack(float_format, float(text)))[0])
    return get_order(int(text))


@pytest.mark.parametrize("type_name, length", TYPES)
def test_readers_select_and_print_numbers(cluster, storage, monkeypatch, type_name, length):
    monkeypatch.setenv("RANGESORT_BINARY", str(BINARY))
    table, url = sort_table(cluster, storage, type_name, length, is_descending=length % 3 == 1)
    [field] = table.fields
    records, rows = zip(*table.sorted_pairs)
    orders = [get_order(value) for value, in rows]

    def read_text(*options):
        return cluster.run_command("read", url, *options).stdout.decode()

    columns = ("--columns", "gap=0:3")
    for texts in ([row["f0"] for row in csv.DictReader(io.StringIO(read_text(
                      "--format", "csv", *columns)))],
                  [json.loads(line, parse_constant=pytest.fail)["f0"]
                   for line in read_text("--format", "jsonl").splitlines()],
                  [entry["key"] for entry in json.loads(read_text("--json"))["records"]]):
        assert [parse_number(field, text) for text in texts] == orders

    output = rangesort.SortedOutput(url)
    for value in (0, rows[0][0], rows[700][0], rows[-1][0]):
        start = orders.index(get_order(value))
        matches = list(records[start:start + orders.count(get_order(value))])
        assert list(output.read_records(key=value)) == matches
        assert list(output.read_records(key_list=[value])) == matches
        assert tuple(output.read_records(from_key=value)) == records[start:]
        assert tuple(output.read_records(to_key=value)) == records[:start]
    output = rangesort.SortedOutput(*output.pinned_urls)
    assert sum((tuple(output.read_records(shard=(index, 5))) for index in range(5)), ()) == records
    for text in ("1x", "1" * 400):
        assert "expected" in cluster.run_command("read", url, "--key", text,
                                                 expected_status=2).stderr


@pytest.mark.parametrize("type_name, length", [("float-be", 4), ("float-le", 8), ("packed", 19),
                                               ("zoned", 38)])
def test_arrow_table_has_numbers(cluster, storage, type_name, length):
    table, url = sort_table(cluster, storage, type_name, length)
    texts = run_arrow_code(
        cluster, f"import rangesort\ntable = rangesort.SortedOutput({url!r}).read_batches()",
        "[format(value, '' if isinstance(value, float) else 'f')"
        " for value in table.read_all()['f0'].to_pylist()]")
    assert [parse_number(table.fields[0], text) for text in texts] == [
        get_order(value) for _, (value,) in table.sorted_pairs]


@pytest.mark.parametrize("type_name, valid, invalid", [
    ("packed", "123c", "1a3c"), ("packed", "123c", "12fc"), ("packed", "123c", "1239"),
    ("packed", "123c", "4040"), ("zoned", "f1c2", "c1c2"), ("zoned", "f1c2", "facf"),
    ("zoned", "f1c2", "f192"), ("zoned", "f1c2", "f1ca"), ("zoned", "f1c2", "3132")])
def test_malformed_decimal_is_an_error(cluster, storage, type_name, valid, invalid):
    values = [valid] * 700 + [invalid] + [valid] * 300
    storage.write_file("input/a.dat", b"".join(
        struct.pack(">H", index) + bytes.fromhex(value) for index, value in enumerate(values)))
    cluster.start(1)
    options = ("--record-size", 4, "--record-terminator", "none")
    job = TextJob(storage, [], options=(*options, "--key", f"n=2:2:{type_name}"))
    error = cluster.run_job(job, expected_status=1)["error"]
    assert error["code"] == "input_malformed"
    assert f"offset_bytes=2802: key_field=n=2:2:{type_name} has value=0x{invalid}" in error[
        "message"]
    check_no_output(job)

    # A column is not checked by the job, and is never printed as a wrong number.
    cluster.run_job(TextJob(storage, [], output="columns", options=(
        *options, "--key", "0:2:uint-be", "--columns", f"n=2:2:{type_name}")))
    result = cluster.run_command("read", storage.get_url("columns"), "--format", "csv")
    assert result.stdout.decode().splitlines()[701] == f"700,0x{invalid}"


@pytest.mark.parametrize("field, message", [("0:2:float-be", "4 or 8"), ("0:20:packed", "most 19"),
                                            ("0:39:zoned", "most 38")])
def test_invalid_length_is_refused(cluster, storage, field, message):
    job = TextJob(storage, [], options=("--key", field))
    assert message in cluster.run_command("sort", *job.get_options(), expected_status=2).stderr


def test_dataset_reads_and_exports_by_value(cluster, storage):
    table = Table(random.Random(1), [FixedField("packed", length=5),
                                     FixedField("float-le", True, length=8)], 6000)
    url = storage.get_url("sorted")
    cluster.start(2)
    for index in range(3):
        storage.write_file(f"scans/day-{index // 2}/{index}.dat",
                           b"".join(table.records[index * 2000:][:2000]))
        cluster.run_command("dataset", "sync", *cluster.get_coordinator_option(), "--input",
                            storage.get_url("scans/{partition}"), "--output", url, *table.options)
    cluster.run_command("dataset", "export", url, *cluster.get_coordinator_option(), "--output",
                        storage.get_url("month"), "--ranges", 4)
    for read_url in (url, storage.get_url("month")):
        check_content(cluster.run_command("read", read_url, "--duplicate-files", "keep").stdout,
                      [record for record, _ in table.sorted_pairs])
        cluster.run_command("verify", read_url)
