"""A filter on the first key field makes a scan of `open_table` seek."""

import random

import numpy as np
import pytest

from support.arrow_python import run_arrow_code
from support.outputs import get_output_url, publish_records
from support.records import make_random_records
from support.text_outputs import make_scans, sort_scans

# Makes the calls of DuckDB. Returns the rows that each of FILTERS has read, or null if it is wrong.
SCAN = """
import itertools, pyarrow, pyarrow.dataset, rangesort
output = rangesort.SortedOutput(URL)
if "shard" in ARGUMENTS:  # Only pinned URLs can be divided.
    output = rangesort.SortedOutput(*output.pinned_urls)
table = output.open_table(**ARGUMENTS)
everything = pyarrow.RecordBatchReader.from_stream(table).read_all()
key = pyarrow.dataset.field(NAME)
read_batches, row_counts = table._read_batches, []

def count_rows(**arguments):
    batches = list(read_batches(**arguments))
    row_counts.append(sum(map(len, batches)))
    return batches

def scan(expression):
    rows = table.__class__.scanner(table, filter=expression).to_reader().read_all()
    is_right = rows.equals(pyarrow.dataset.dataset(everything).to_table(filter=expression))
    return [len(rows), row_counts[-1]] if is_right else None

def compare_with_all(values):
    return [[repr(value), name] for value in values for name in ("eq", "lt", "le", "gt", "ge")
            if scan(getattr(key, f"__{name}__")(
                pyarrow.scalar(value, table.schema.field(NAME).type))) is None]

table._read_batches = count_rows
"""


def run_scans(cluster, url, name, expression, **arguments):
    result = run_arrow_code(
        cluster, f"URL, NAME, ARGUMENTS = {url!r}, {name!r}, {arguments!r}{SCAN}", expression)
    assert not isinstance(result, str), result
    return result


def publish_numbers(cluster, key):
    records = make_random_records(2560, 8)
    records[:, 0] = np.arange(2560) % 256
    return get_output_url(publish_records(cluster, records, 3, key=key))


def test_points_and_intervals_read_only_their_rows(cluster):
    url = publish_numbers(cluster, "number=0:1:int-be,other=1:1:uint-be")
    assert run_scans(cluster, url, "number", """list(map(scan, [
        key == 7, key.isin([3, -128, 127]), (key == 1) | (key == 100), (key >= -3) & (key <= 6),
        key >= 126, (key == 1) & (key == 2), (key == 5) & (pyarrow.dataset.field("other") >= 0),
        (key == 5) | (pyarrow.dataset.field("other") < 0), key != 3,
        key.cast("int32") + 1 == 8]))""") == [
            [10, 10], [30, 30], [20, 20], [100, 100], [20, 20], [0, 0], [10, 10], [10, 2560],
            [2550, 2560], [10, 2560]]


@pytest.mark.parametrize(("key", "arguments"), [
    ("0:1:uint-be", {}), ("0:1:uint-be:desc", {}), ("0:1:uint-be", {"shard": (1, 3)}),
    ("0:1:uint-be", {"from_key": 100}), ("0:1:uint-be", {"key_list": [0, 9, 128]}),
    ("0:1:int-be", {"columns": "number=0:1:uint-be"})])
def test_seek_changes_no_result_of_integers(cluster, key, arguments):
    url = publish_numbers(cluster, f"number={key}")
    assert run_scans(cluster, url, "number", "compare_with_all([0, 9, 128, 255])",
                     **arguments) == []


@pytest.mark.parametrize("column_type", ["text", "bytes"])
def test_seek_changes_no_result_of_padded_and_escaped_text(cluster, column_type):
    alphabet = np.frombuffer(b"\0\1 AB\\x\xff", np.uint8)
    records = make_random_records(3000, 8)
    records[:, :3] = alphabet[records[:, :3] % len(alphabet)]
    url = get_output_url(publish_records(cluster, records, 3, key="name=0:3"))
    values = {"text": ["", "A", "A\1", "A B", "AB", "Ax", "A\\xff", "BBBB", "x"],
              "bytes": [b"\0\0\0", b"A  ", b"A\xff\xff", b"\xff\xff\xff"]}[column_type]
    point = {"text": "'AB'", "bytes": "pyarrow.scalar(b'ABA', pyarrow.binary(3))"}[column_type]
    failures, (row_count, read_count) = run_scans(
        cluster, url, "name", f"[compare_with_all({values!r}), scan(key == {point})]",
        columns=f"name=0:3:{column_type}")
    assert failures == [] and 0 < row_count == read_count


def test_seek_in_csv_keeps_nulls_and_signed_integers(cluster):
    cluster.start(1)
    rows = [*make_scans(random.Random(1), 2000), ("", 1, "null depot")]
    url = get_output_url(sort_scans(cluster, cluster.storage, "csv", rows))
    failures, nulls, (row_count, read_count) = run_scans(
        cluster, url, "depot", """[compare_with_all(["", "d1", "hub", "é"]),
        scan(key.is_null() | (key == "absent")), scan(key.isin(["hub", "d7"]))]""")
    assert (failures, nulls[0]) == ([], 1) and 0 < row_count == read_count

    cluster.storage.write_file("signed.csv", b"number,note\n+007,a\n-7,b\n 7 ,c\n,d\n")
    url = cluster.storage.get_url("signed")
    cluster.run_command("submit", *cluster.get_coordinator_option(), "--key", "number:int",
                        "--input", cluster.storage.get_url("signed.csv"), "--output", url)
    assert run_scans(cluster, url, "number", "[scan(key == 7), scan(key < 0)]") == [[2, 2], [1, 1]]


def make_value(generator, key_type, null):
    if key_type == "int":
        return generator.choice(["{}", "{:+03d}", " {} "]).format(generator.randint(-3, 3))
    return generator.choice([null, null + "\1", null[:-1], "null"]) + "".join(
        generator.choices('A0a,"é\\ \r\n\0\1', k=generator.choice([0, 0, 1, 2])))


@pytest.mark.parametrize("null", ["", "0", "-1", "NA"])
@pytest.mark.parametrize("order", ["", ":desc", ":nulls-first", ":desc:nulls-first"])
@pytest.mark.parametrize("key_type", ["int", "text"])
def test_every_seek_in_csv_equals_a_full_scan(cluster, key_type, order, null):
    generator = random.Random(f"{key_type}{order}{null}")
    values = ["", null, *(make_value(generator, key_type, null) for _ in range(150))]
    cluster.storage.write_file("a.csv", ("k,v\n" + "".join(
        '"{}",{}\n'.format(value.replace('"', '""'), index + 1)
        for index, value in enumerate(values))).encode())
    url = cluster.storage.get_url("output")
    cluster.start(1)
    cluster.run_command("submit", *cluster.get_coordinator_option(), "--ranges", 3,
                        "--key", f"k:{key_type}{order}", *([f"--null={null}"] if null else []),
                        "--input", cluster.storage.get_url("a.csv"), "--output", url)
    literals = list(range(-3, 3)) if key_type == "int" else [null, *generator.sample(values, 9)]
    point = 2 if key_type == "int" else "null"
    failures, pair, (row_count, read_count) = run_scans(
        cluster, url, "k", f"[compare_with_all({literals!r}), scan(key.isin({literals[2:4]!r})), "
                           f"scan(key == {point!r})]")
    assert failures == [] and pair is not None and 0 < row_count == read_count


@pytest.mark.parametrize("name", ["record", "k"])
def test_filter_on_whole_json_lines_does_not_seek_in_a_member(cluster, name):
    cluster.storage.write_file("a.jsonl", "".join(
        f'{{"{name}":"v{index}"}}\n' for index in range(50)).encode())
    url = cluster.storage.get_url("output")
    cluster.start(1)
    cluster.run_command("submit", *cluster.get_coordinator_option(), "--key", name,
                        "--input", cluster.storage.get_url("a.jsonl"), "--output", url)
    assert run_scans(cluster, url, "record", "scan(key >= '{')") == [50, 50]
