"""The code in docs/analysis.md, as it is written there."""

import collections
import re

import numpy as np
import pytest

from support.arrow_python import run_arrow_code
from support.cluster import REPOSITORY
from support.outputs import damage_range, get_output_url, publish_records
from support.records import encode_integers, sort_records

pytestmark = pytest.mark.all_storages

DOCUMENT = (REPOSITORY / "docs/analysis.md").read_text()


def make_scans():
    generator = np.random.default_rng(1)
    content = b"".join(f"P{parcel:<27}D{depot:<7}{'ARRIVED':<64}".encode()
                       for parcel, depot in generator.integers((700, 5), size=(9000, 2)))
    records = np.frombuffer(content, np.uint8).reshape(-1, 100).copy()
    records[:, 20:28] = encode_integers(generator.integers(-50, 50, len(records)), ">i8")
    return records


def decode_rows(records):
    return [[record[:20].decode().rstrip(), int.from_bytes(record[20:28], "big", signed=True),
             record[28:36].decode().rstrip(), "ARRIVED"] for record in map(bytes, records)]


def get_recipe(heading, job):
    code = re.search(rf"## {heading}\n.*?```python\n(.*?)```", DOCUMENT, re.DOTALL)[1]
    return code.replace('"sorted"', repr(get_output_url(job)))


def count_values(rows, column_index):
    return sorted(map(list, collections.Counter(row[column_index] for row in rows).items()))


@pytest.mark.parametrize("heading, expression, get_expected", [
    ("Parquet",
     "[[*row.values()] for row in pyarrow.parquet.read_table('scans.parquet').to_pylist()]", list),
    pytest.param("DuckDB", "totals", lambda rows: count_values(rows, 2), marks=pytest.mark.large),
    pytest.param("Polars", "totals.rows()", lambda rows: count_values(rows, 0),
                 marks=pytest.mark.large),
    pytest.param("Spark", "scans.collect()", list, marks=pytest.mark.large)],
    ids=["parquet", "duckdb", "polars", "spark"])
def test_recipe_gives_all_records_or_an_error(cluster, heading, expression, get_expected):
    job = publish_records(cluster, make_scans(), columns=re.search(r"--columns (\S+)", DOCUMENT)[1])
    code = get_recipe(heading, job)
    assert run_arrow_code(cluster, code, expression) == get_expected(
        decode_rows(sort_records(job.records, job.key)))

    (cluster.directory / "scans.parquet").unlink(missing_ok=True)
    url = damage_range(job, -1, "corrupt")
    assert f"file={url}: the block at" in run_arrow_code(cluster, code, expression)
    assert not (cluster.directory / "scans.parquet").exists()


@pytest.mark.large
def test_duckdb_scans_the_table_repeatedly(cluster):
    job = publish_records(cluster, make_scans(), columns=re.search(r"--columns (\S+)", DOCUMENT)[1])
    query = "SELECT count(*) FROM (SELECT depot FROM scans UNION ALL SELECT status FROM scans)"
    assert run_arrow_code(cluster, get_recipe("DuckDB", job),
                          f"duckdb.sql({query!r}).fetchall()") == [[2 * len(job.records)]]


@pytest.mark.large
def test_spark_names_columns_in_any_order(cluster):
    job = publish_records(cluster, make_scans())
    code = get_recipe("Spark", job).replace("depot=28:8:text,status=36:16:text",
                                            "status=36:16:text,depot=28:8:text")
    assert run_arrow_code(cluster, code, "scans.select('status').distinct().collect()") == [
        ["ARRIVED"]]
