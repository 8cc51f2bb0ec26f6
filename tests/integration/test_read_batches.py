"""SortedOutput.read_batches."""

import json

import numpy as np
import pytest

from support.arrow_python import run_arrow_code
from support.outputs import get_output_url, publish_records
from support.records import make_records, sort_records
from support.typed_records import COLUMNS, KEY, ROWS, make_typed_records


def evaluate(cluster, job, expression):
    return run_arrow_code(
        cluster, f"import rangesort\noutput = rangesort.SortedOutput({get_output_url(job)!r})",
        expression)


def test_batches_have_typed_key_fields_and_columns(cluster):
    job = publish_records(cluster, make_typed_records(), key=KEY, columns=COLUMNS, range_count=2)
    types, rows, single_rows, empty_count, other_rows = evaluate(cluster, job, """[
        [str(field.type) for field in output.read_batches().schema],
        output.read_batches().read_all().to_pylist(),
        [output.read_batches(key=f"P{index:02}").read_all().to_pylist()[0] for index in range(12)],
        output.read_batches(prefix="Q").read_all().num_rows,
        output.read_batches(to_key="P01", columns="id=0:4:text,31:1:uint-le").read_all().to_pylist()
    ]""")
    assert types == ["fixed_size_binary[4]", "int16", "string", "int32", "uint64",
                     "fixed_size_binary[2]"]
    assert rows == single_rows == [
        {**row, "id": f"{row['id']}\0".encode().hex(), "flags": row["flags"][2:]} for row in ROWS]
    assert empty_count == 0
    assert other_rows == [{"id": "P00", "time": -5, "column_1": 1}]


def test_shards_of_many_batches_are_in_order(cluster):
    job = publish_records(cluster, make_records(200_000), range_count=1, columns="tail=92:8:int-be")
    assert evaluate(cluster, job, """[
        value for index in range(2)
        for batch in rangesort.SortedOutput(*output.pinned_urls).read_batches(shard=(index, 2))
        for value in batch["tail"].to_pylist()]""") == sort_records(
            job.records, job.key)[:, 92:].copy().view(">i8").ravel().tolist()


def test_invalid_columns_are_refused(cluster):
    job = publish_records(cluster, make_records(10))
    for columns, expected_cause in [("a=99:2", "record_size=100"), ("a=30:4:float", 'type="float"'),
                                    ("parcel_id=30:20", "that of a key field")]:
        assert expected_cause in evaluate(cluster, job, f"output.read_batches(columns={columns!r})")


@pytest.mark.parametrize("has_invalid_text", [False, True])
def test_distinct_text_stays_distinct_in_batches_and_json_lines(cluster, has_invalid_text):
    texts = {rb"\xff": r"\x5cxff", rb"\x5cxff": r"\x5cx5cxff", rb"C:\x41\xy": r"C:\x41\xy",
             "é\\".encode(): "é\\"}
    if has_invalid_text:
        texts |= {b"\xff": r"\xff", b"\\\xff": r"\\xff"}
    records = np.array([[index, *text.ljust(9)] for index, text in enumerate(texts)], np.uint8)
    job = publish_records(cluster, records, key="0:1", columns="note=1:9:text", range_count=1)
    lines = cluster.run_command("read", get_output_url(job), "--format", "jsonl").stdout
    assert [json.loads(line)["note"] for line in lines.splitlines()] == list(texts.values())
    assert evaluate(cluster, job,
                    'output.read_batches().read_all()["note"].to_pylist()') == list(texts.values())


def test_default_names_differ_from_those_of_key_fields(cluster):
    job = publish_records(cluster, make_records(10), key="payload=0:8,field_2=8:8,16:4")
    text = cluster.run_command("read", get_output_url(job), "--format", "csv").stdout
    assert text.startswith(b"payload,field_2,field_2_,payload_\n")
    assert evaluate(cluster, job, "output.read_batches().schema.names") == [
        "payload", "field_2", "field_2_"]


def test_table_is_read_again_for_each_scan(cluster):
    job = publish_records(cluster, make_records(1000))
    code = ("import pyarrow, rangesort\n"
            f"table = rangesort.SortedOutput({get_output_url(job)!r}).open_table()")
    assert run_arrow_code(cluster, code,
                          "[pyarrow.table(table).num_rows for _ in range(2)]") == [1000, 1000]


def test_process_exits_while_arrow_reads_ahead(cluster):
    """DuckDB scans in this way, and stops early for a LIMIT. Each read is slow, as on S3."""
    job = publish_records(cluster, make_records(200_000), range_count=16)
    code = f"""
import time, pyarrow.dataset, rangesort
from rangesort.process import ReadProcess
def read_slowly(*arguments, read_chunk=ReadProcess._read_chunk):
    for _ in range(100):
        time.sleep(0.001)
    return read_chunk(*arguments)
output = rangesort.SortedOutput({get_output_url(job)!r})
rangesort.output.MAX_ARRAY_BYTES = 2**20
ReadProcess._read_chunk = read_slowly
scan = pyarrow.dataset.Scanner.from_batches(output.read_batches()).to_reader()"""
    assert run_arrow_code(cluster, code, "scan.read_next_batch().num_rows > 0") is True


def test_table_refuses_a_column_name_that_the_scanner_of_arrow_reserves(cluster):
    job = publish_records(cluster, make_records(1000))
    assert evaluate(cluster, job, """output.read_batches(columns="__filename=0:20:text")
                                           .read_all().num_rows""") == 1000
    assert "ValueError: name=__filename is reserved" in evaluate(
        cluster, job, 'output.open_table(columns="__filename=0:20:text").schema.names')
