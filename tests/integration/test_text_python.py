"""The Python package on outputs of lines, CSV, TSV and JSON Lines."""

import datetime
import decimal
import random

import pytest
import rangesort
import rangesort.output

from support.arrow_python import run_arrow_code
from support.cluster import BINARY
from support.outputs import pin_urls
from support.text_outputs import COLUMNS, encode_row, get_order, make_scans, sort_scans
from support.text_records import EXTENSIONS, TextJob


@pytest.fixture(autouse=True)
def use_binary(monkeypatch):
    monkeypatch.setenv("RANGESORT_BINARY", str(BINARY))


def sort_content(cluster, storage, name, content, *options):
    storage.write_file(f"input/{name}", content)
    cluster.start(1)
    cluster.run_job(TextJob(storage, [], options=options))
    return storage.get_url("output")


def evaluate_expression(cluster, url, expression):
    return run_arrow_code(
        cluster, f"import pyarrow, rangesort\noutput = rangesort.SortedOutput({url!r})", expression)


@pytest.mark.parametrize("format_name", EXTENSIONS)
def test_records_by_key_and_shard(cluster, storage, monkeypatch, format_name):
    monkeypatch.setattr(rangesort.output, "MAX_ARRAY_BYTES", 1000)
    rows = make_scans(random.Random(0), 5000)
    cluster.start(1)
    job = sort_scans(cluster, storage, format_name, rows, "--ranges", 2)
    rows.sort(key=get_order)
    output = rangesort.SortedOutput(*pin_urls(cluster, storage.get_url("output")))
    assert (output.header, output.manifest.format) == (job.header, format_name)
    assert len(output.field_names) == 2 and output.manifest.record_count == len(rows)
    assert list(output.read_records()) == job.sorted_records
    assert [record for index in range(3)
            for record in output.read_records(shard=(index, 3))] == job.sorted_records
    for key in [('a,"b"',), ("é".encode(),), ("hub", None), rows[2500][:2]]:
        values = tuple(value.decode() if isinstance(value, bytes) else value for value in key)
        expected = [encode_row(format_name, row) for row in rows if row[:len(key)] == values]
        assert expected and list(output.read_records(key=key)) == expected
    with pytest.raises(ValueError, match="is not an int"):
        output.read_records(key=("hub", "heavy"))
    with pytest.raises(ValueError, match="no fixed width"):
        output.read_arrays()


def test_quotes_that_are_data_and_typed_values(cluster, storage, monkeypatch):
    records = [b'2027-03-01T10:00:00+01:00,1.50,12" box\r\n', b'2027-03-02,2,"a\n"",\n"\r\r\n',
               b'2027-03-03,3,x""\n']
    url = sort_content(cluster, storage, "a.csv", b"t,d,v\n" + b"".join(records), "--key",
                       "t:timestamp,d:decimal")
    output = rangesort.SortedOutput(url)
    for chunk_bytes in range(1, 40, 3):
        monkeypatch.setattr(rangesort.output, "MAX_ARRAY_BYTES", chunk_bytes)
        assert list(output.read_records()) == records
    instant = datetime.datetime(2027, 3, 1, 9, tzinfo=datetime.timezone.utc)
    assert list(output.read_records(key=(instant, decimal.Decimal("1.5")))) == records[:1]
    assert list(output.read_records(from_key=datetime.date(2027, 3, 2))) == records[1:]


@pytest.mark.parametrize("format_name", ["csv", "tsv", "jsonl"])
def test_batches_have_the_columns(cluster, storage, format_name):
    rows = make_scans(random.Random(0), 3000)
    cluster.start(1)
    sort_scans(cluster, storage, format_name, rows)
    types = ("dict(depot=pyarrow.string(), weight=pyarrow.int16(), note=pyarrow.string())"
             if format_name == "jsonl" else None)
    found, empty_names = evaluate_expression(cluster, storage.get_url("output"), f"""[
        pyarrow.table(output.open_table(column_types={types})).to_pylist(),
        output.read_batches(key="absent", column_types={types}).read_all().column_names]""")
    assert found == [dict(zip(COLUMNS, row)) for row in sorted(rows, key=get_order)]
    assert empty_names == COLUMNS


def test_batches_of_lines(cluster, storage):
    url = sort_content(cluster, storage, "a.txt", b"b\n\n\xff\na,b\n")
    assert evaluate_expression(cluster, url, """[
        output.read_batches(to_key="c").read_all().to_pydict(),
        output.read_batches(from_key="b", column_types={"line": pyarrow.binary()})
        .read_all().to_pydict()]""") == [{"line": ["", "a,b", "b"]}, {"line": ["62", "ff"]}]
    assert "name=other" in evaluate_expression(
        cluster, url, "output.read_batches(column_types={'other': pyarrow.int8()})")


@pytest.mark.parametrize("column_count", [1, 3])
@pytest.mark.parametrize("terminator", [b"\n", b"\r\n", b"\r\r\n"])
@pytest.mark.parametrize("alphabet", [b'ab ,"\r\n', b'ab,"\n\0', b'a,"\0\xfc\xfd\xfe\xff'])
def test_arrow_has_the_rows_of_read(cluster, storage, alphabet, terminator, column_count):
    generator = random.Random(alphabet + terminator)

    def make_value(index):
        # The first key field must be UTF-8. Arrow scans long fields in another way.
        letters = alphabet if index > 0 else bytes(byte for byte in alphabet if byte < 128)
        return (b"x" * generator.randrange(30) +
                bytes(generator.choices(letters, k=generator.randrange(4))))

    rows = [list(map(make_value, range(column_count))) for _ in range(30_000)]
    records = [b",".join(b'"%b"' % value.replace(b'"', b'""') for value in row) + terminator
               for row in rows]
    header = b"k,v,w"[:2 * column_count - 1] + terminator
    url = sort_content(cluster, storage, "a.csv", header + b"".join(records), "--key", "k")
    rows_by_record = dict(zip(records, rows))
    expected = [[value.decode(errors="backslashreplace") or None
                 for value in rows_by_record[record]]
                for record in rangesort.SortedOutput(url).read_records()]
    assert len(expected) == len(rows) and expected == evaluate_expression(
        cluster, url,
        "[list(row.values()) for row in output.read_batches().read_all().to_pylist()]")


def test_first_key_that_is_not_utf8_names_a_type_that_reads_it(cluster, storage):
    url = sort_content(cluster, storage, "a.csv", b"k,v\nZ\xfcrich,\0\n", "--key", "k")
    column_types = "column_types={'k': pyarrow.binary()}"
    assert column_types in evaluate_expression(cluster, url, "output.read_batches().read_all()")
    assert evaluate_expression(
        cluster, url, f"output.read_batches({column_types}).read_all().to_pydict()") == {
            "k": [b"Z\xfcrich".hex()], "v": ["\0"]}


def test_column_types_take_members_with_dots_but_no_paths(cluster, storage):
    record = b'{"k":"a","p.id":1,"q":{"id":2}}\n'
    url = sort_content(cluster, storage, "a.jsonl", record, "--key", "k")

    def read_member(name, type_="pyarrow.int64()"):
        return evaluate_expression(cluster, url, f"output.read_batches(column_types={{{name!r}: "
                                                 f"{type_}}}).read_all().to_pydict()")

    assert read_member("p.id") == {"p.id": [1]}
    assert "takes no paths" in read_member("q.id")
    assert read_member("q", "pyarrow.struct({'id': pyarrow.int64()})") == {"q": [{"id": 2}]}
