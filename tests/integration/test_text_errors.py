"""Text input that is malformed or misdescribed, and --max-bad-records."""

import hashlib
import os
import shlex

import pytest

from support.checker import check_no_output
from support.compressors import compress_gzip
from support.text_records import TextJob, check_text_output, read_rejected_records

MIB = 2**20
HEADER = b"k,v\n"


def make_records(count):
    """Each has two lines."""
    return [b'%d,"note %d\nof two lines"\n' % (index * 7919 % count, index)
            for index in range(count)]


def sort_records(records):
    return sorted(records, key=lambda record: int(record.split(b",")[0]))


@pytest.mark.parametrize("files, options, expected_text", [
    ({"a.csv": b"k,v\n2,9\n", "b.csv": b"v,k\n7,1\n"}, "--key k",
     'b.csv: the header has value="v" in column=1'),
    ({"a.csv": b"k;v\n2;9\n"}, "--key k", 'set --delimiter ";"'),
    ({"a.csv": "k,v\n2,9\n".encode("utf-16")}, "--key k", "UTF-16"),
    ({"a.csv": compress_gzip(b"k,v\n2,9\n")}, "--key k", "gzip data"),
    ({"a.csv": b"k\n1\n", "b.jsonl": b"{}\n"}, "--key k", "b.jsonl has the extension of jsonl"),
    ({"a.dat": b"k\n1\n"}, "--key k", "set --input-format"),
    ({"a.csv": b"k\n1\n"}, "", "input_format=csv requires --key"),
    ({"a.csv": b"k\n1\n"}, "--key k:number", "number"),
    ({"a.csv": b"k\n1\n"}, "--key k --input-format csv --record-size 2", "--record-size does not"),
    ({"a.csv": b"k\n1\n"}, "--key 0:1 --no-header", "--no-header does not apply"),
    ({"a.jsonl": b'{"k":1}\n', "b.json": b'{"count":1}\n'}, "--key k", "description of other"),
    ({"a.csv": b""}, "--key k", "--allow-empty"),
])
def test_submission_is_refused_with_the_cause(cluster, storage, files, options, expected_text):
    for name, content in files.items():
        storage.write_file(f"input/{name}", content)
    job = TextJob(storage, [], options=options.split())
    result = cluster.run_command("sort", "--workers", 1, *job.get_options(), expected_status=2)
    assert expected_text in result.stderr
    check_no_output(job)


@pytest.mark.parametrize("files, options, code, expected_text", [
    ({"a.jsonl": b'{"k":1}\n{"k":2,}\n'}, "--key k", "input_malformed", "a.jsonl: line=2 column="),
    ({"a.jsonl": b'{"k":1}\n'}, "--key k,idd", "input_malformed", "the key's field idd"),
    ({"a.txt": b"a,b\n"}, "--key 2", "input_malformed", "--delimiter"),
    ({"a.csv": b"k\nx\ny\n"}, "--key k:int --max-bad-records 5", "input_malformed", "no others"),
    ({"a.csv": b"k\n1\nx\n", "b.csv": b"k\n2\n3\ny\n"}, "--key k:int --max-bad-records 1",
     "input_malformed", "b.csv: line=4 column=1"),
    ({"a.csv": b'k,v\n1,a\n2,"b\n3,c\n4,"d"\n5,e\n'}, "--key k --max-bad-records 9",
     "input_malformed", "later lines may be valid"),
    ({"a.csv": HEADER + b"".join(make_records(30)) + b"x\n",
      "b.csv": HEADER + b"".join(make_records(30)) + b"y\n"},
     "--key k --max-bad-records 2 --duplicate-files skip", "input_duplicate", "overlaps"),
    ({"a.csv": b"k\n"}, "--key k", "record_count_mismatch", "--allow-empty"),
    ({"a.csv": b"k\n1\n"}, "--key k --expect-records 2", "record_count_mismatch", "record_count=1"),
    ({"a.csv": b"k\n1\n2\n", "b.csv.gz": compress_gzip(b"k\n2\n1\n")}, "--key k", "input_duplicate",
     "is equal to"),
    ({"a.csv": HEADER + b"".join(make_records(900)[:10]),
      "b.csv": HEADER + b"".join(make_records(900))}, "--key k", "input_duplicate", "overlaps"),
    ({f"{index:03}.csv": b"%s\n%d\n" % (b"k,v" if index == 1 else b"k", index)
      for index in range(200)}, "--key k", "input_malformed", "001.csv: the file has column_count"),
])
def test_job_fails_with_the_cause(cluster, storage, files, options, code, expected_text):
    for name, content in files.items():
        storage.write_file(f"input/{name}", content)
    job = TextJob(storage, [], options=options.split())
    cluster.start(1)
    error = cluster.run_job(job, expected_status=1)["error"]
    assert error["code"] == code and expected_text in error["message"], error
    check_no_output(job)


@pytest.mark.all_storages
def test_bad_records_of_a_divided_file_have_its_line_numbers(cluster, storage):
    records = make_records(300_000)
    bad_records = {150_000: b"\xff,x\n", 299_000: b"1,2,3\n"}
    content = HEADER + b"".join(bad_records.get(index, b"") + record
                                for index, record in enumerate(records))
    storage.write_file("input/a.csv", content)
    job = TextJob(storage, sort_records(records), HEADER, options=("--key", "k:int"))
    cluster.start(3)
    status = cluster.run_job(job, expected_status=1)
    assert status["maps"]["total"] > 3
    assert "a.csv: line=300002 column=1: " in status["error"]["message"]
    error = cluster.run_job(job.replace(options=(*job.options, "--max-bad-records", 1)),
                            expected_status=1)["error"]
    assert "a.csv: line=598003 column=3: " in error["message"]

    job = job.replace(options=(*job.options, "--max-bad-records", 2))
    for _ in range(2):
        final_status = cluster.run_job(job)
        assert final_status["job_id"] == status["job_id"]
        assert final_status["rejected_record_count"] == 2
    assert final_status["maps"]["reruns"] == 0
    check_text_output(job)
    assert [(entry["url"], entry["line"], entry["column"], entry["offset_bytes"], entry["record"])
            for entry in read_rejected_records(job)] == [
        (storage.get_url("input/a.csv"), line, column, content.index(record), record)
        for (line, column), record in zip([(300_002, 1), (598_003, 3)], bad_records.values())]


def test_file_with_a_defect_in_a_later_part_is_omitted_as_a_whole(cluster, storage):
    storage.write_file("input/a.csv", HEADER + b"".join(make_records(300_000)) + b"x,y\n")
    storage.write_file("input/b.csv", HEADER + b"1,z\n")
    job = TextJob(storage, [b"1,z\n"], HEADER, options=("--key", "k:int", "--max-bad-files", 1))
    cluster.start(3)
    cluster.run_job(job)
    [omitted] = check_text_output(job)["omitted_files"]
    assert "a.csv: line=600002 column=1" in omitted["message"]


def test_copies_with_other_line_ends_are_equal(cluster, storage):
    records = make_records(300_000)
    content = HEADER + b"".join(records)
    storage.write_file("input/a.csv", content)
    storage.write_file("input/b.csv", content.replace(b"\n", b"\r\n"))
    storage.write_file("input/c.csv.gz", compress_gzip(b"\xef\xbb\xbf\n" + content[:-1]))
    job = TextJob(storage, sort_records(records), HEADER,
                  options=("--key", "k:int", "--duplicate-files", "skip"))
    cluster.start(3)
    cluster.run_job(job)
    check_text_output(job)


def test_unclosed_quote_in_a_huge_file_is_refused_without_reading_it(cluster, storage):
    storage.write_file("input/a.csv", HEADER + b'1,a\n2,"unclosed\n' + b"3,b\n" * (5 * MIB))
    os.truncate(storage.get_url("input/a.csv"), 20 * 2**30)
    job = TextJob(storage, [], options=("--key", "k", "--include", "a.csv"))
    cluster.start(1, memory="256MiB")
    status = cluster.run_job(job, expected_status=1)
    assert status["error"]["code"] == "input_malformed"
    assert "a.csv: line=3 column=2: the record exceeds max_record" in status["error"]["message"]
    assert status["maps"]["attempts"] < status["maps"]["total"] / 10


def test_record_above_a_small_workers_limit_asks_for_memory(cluster, storage):
    lines = [b"b" * (6 * MIB) + b"\n", b"a\n"]
    storage.write_file("input/a.txt", b"".join(lines))
    job = TextJob(storage, sorted(lines), options=("--max-bad-files", 1, "--allow-empty"))
    [worker] = cluster.start(1, memory="16MiB")
    error = cluster.run_job(job, expected_status=1)["error"]
    assert error["code"] == "plan_impossible" and "raise --memory" in error["message"]
    worker.terminate()
    cluster.start(1, memory="128MiB")
    cluster.run_job(job)
    check_text_output(job)


def test_checksum_file_covers_a_divided_file(cluster, storage):
    records = make_records(300_000)
    content = HEADER + b"".join(records)
    storage.write_file("input/a.csv", content.replace(b"note 7\n", b"note 8\n"))
    storage.write_file("input/a.csv.sha256", hashlib.sha256(content).hexdigest().encode())
    job = TextJob(storage, sort_records(records), HEADER, options=("--key", "k:int"))
    cluster.start(3)
    assert "sha256" in cluster.run_job(job, expected_status=1)["error"]["message"].lower()
    storage.write_file("input/a.csv", content)
    assert cluster.run_job(job)["maps"]["total"] > 3
    check_text_output(job)


def test_glob_that_would_match_the_output_is_refused(cluster, storage):
    storage.write_file("data/day/a.csv", HEADER + b"1,a\n")
    job = TextJob(storage, [], inputs=("data/*/*.csv",), output="data/sorted",
                  options=("--key", "k"))
    result = cluster.run_command("sort", "--workers", 1, *job.get_options(), expected_status=2)
    assert "is inside the input" in result.stderr


def test_preallocated_file_is_refused(cluster, storage):
    storage.write_file("input/a.txt", b"b\na\n")
    os.truncate(storage.get_url("input/a.txt"), 100_000)
    cluster.start(1)
    error = cluster.run_job(TextJob(storage, []), expected_status=1)["error"]
    assert "preallocated" in error["message"]


def test_header_of_the_largest_size_is_readable_although_each_byte_is_escaped(cluster, storage):
    header = b"k," + b"\x01" * (MIB - 2) + b"\n"
    storage.write_file("input/a.csv", header + b"2,b\n1,a\n")
    cluster.start(1, memory="256MiB")
    cluster.run_job(TextJob(storage, [], header, options=("--key", "k")))
    assert cluster.run_command("read", storage.get_url("output")).stdout == header + b"1,a\n2,b\n"
    cluster.run_command("verify", storage.get_url("output"))


def make_json_lines(member, count):
    return b"".join(b'{"%s":%d,"file":"%s"}\n' % (member, index, member) for index in range(count))


@pytest.mark.parametrize("name, content, key, expected_text", [
    ("a b.csv", b"k,v\n1,a\n\xef\xbb\xbfk,v\r\n2,b\n", "k", "line=3 column=1: the record repeats"),
    ("a[1].csv.gz", compress_gzip(b"k,v\n1,a\n") + compress_gzip(b"k,v\n2,b"), "k", "repeats"),
    ("a.tsv", b'k\tv\n1\t"\n\n2\t7"', "k", "two quotes join line_count=3"),
    ("a.jsonl", make_json_lines(b"K", 2), "k", "none of record_count=2 has the key's field k"),
    ("a.jsonl", make_json_lines(b"k", 100), "k,v", "record_count=100 has the key's field v"),
    ("a.txt", b" 3 a\n 1 b\n", "1:int", "none of record_count=2 has the key's field 1"),
], ids=["header", "members", "quotes", "first_member", "later_member", "indentation"])
def test_ambiguous_file_is_refused_with_advice_that_works(cluster, storage, name, content, key,
                                                          expected_text):
    extension = name.split(".")[1]
    storage.write_file(f"input/{name}", content)
    storage.write_file(f"input/other.{extension}", {
        "csv": b"k,v\n9,z\n", "tsv": b"k\tv\n9\tz\n", "jsonl": b'{"k":-9,"v":1}\n',
        "txt": b"9 z\n"}[extension])
    cluster.start(1)
    options = TextJob(storage, [], options=("--key", key, "--max-bad-records", 5)).get_options()
    message = cluster.run_client("submit", *options, expected_status=1)["error"]["message"]
    assert f"{name}: " in message and expected_text in message
    pattern = shlex.split(message.partition("pass --include ")[2])[0].rstrip(";")
    cluster.run_client("submit", *options, "--include", pattern)
    # Readers and later jobs take such records as they are.
    cluster.run_command("verify", storage.get_url("output"))
    cluster.run_client("submit", "--input", storage.get_url("output"), "--key", f"{key}:desc",
                       "--output", storage.get_url("reversed"))


@pytest.mark.parametrize("name, content, key", [
    ("a.csv", b"k,v\nk,a\nv,k\nk,v \n", "k"),
    ("a.csv", b'k,v\n1,"a\nb, c"\n', "k"),
    ("a.tsv", b'k\tv\n1\t"a\nb\tc\td"\n2\t"a\n\nb"\n', "k"),
    ("a.jsonl", make_json_lines(b"k", 99), "k,v"),
    ("a.jsonl", b"\n\n\n", "k"),
    ("a.jsonl", b"x\ny\nz\n", "k"),
    ("a.jsonl", b'{"k":null}\n{"k":null}\n', "k"),
], ids=["like_header", "csv_lines", "tsv_lines", "optional", "blank", "rejected", "nulls"])
def test_similar_ordinary_file_is_sorted(cluster, storage, name, content, key):
    storage.write_file(f"input/{name}", content)
    if name.endswith(".jsonl"):
        storage.write_file("input/other.jsonl", b'{"k":-9,"v":1}\n')
    cluster.start(1)
    job = TextJob(storage, [], options=("--key", key, "--max-bad-records", 5))
    assert cluster.run_job(job)["omitted_files"] == []
