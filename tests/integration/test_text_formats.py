"""Jobs on lines, CSV, TSV and JSON Lines: order, exact bytes, division, balance and memory."""

import random

import pytest

from support.compressors import compress_gzip, compress_seekable, compress_zstd
from support.process import USES_SANITIZER
from support.text_records import (EXTENSIONS, TYPES, Field, TextJob, check_text_output,
                                  make_random_records, quote_field)

MIB = 2**20
BYTE_ORDER_MARK = b"\xef\xbb\xbf"
COMPRESSORS = [("", bytes), (".gz", compress_gzip), (".zst", compress_zstd),
               (".zst", compress_seekable)]


def write_random_files(storage, generator, format_name, header, records):
    """The first file is raw and large, so that maps divide it."""
    ends = sorted(generator.sample(range(len(records) // 2, len(records)), 5))
    for index, (start, end) in enumerate(zip([0, *ends], [*ends, len(records)])):
        suffix, compress = generator.choice(COMPRESSORS[:4 if index else 1])
        content = generator.choice([b"", BYTE_ORDER_MARK]) + header + b"".join(records[start:end])
        if generator.random() < 0.5:
            content = content.removesuffix(b"\n").removesuffix(b"\r")
        storage.write_file(f"input/{index}.{EXTENSIONS[format_name]}{suffix}", compress(content))


@pytest.mark.all_storages
@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("format_name", EXTENSIONS)
def test_output_is_the_stable_sort_of_random_files(cluster, storage, format_name, seed):
    generator = random.Random(f"{format_name} {seed} {storage.name}")
    fields = [Field(generator.choice(TYPES), generator.random() < 0.5, generator.random() < 0.5)
              for _ in range(generator.randint(1, 3))]
    header, records, sorted_records, options = make_random_records(
        generator, format_name, fields, 8 * MIB)
    write_random_files(storage, generator, format_name, header, records)
    job = TextJob(storage, sorted_records, header,
                  options=(*options, "--ranges", generator.choice([1, 7]), "--expect-records",
                           len(records), "--compression", generator.choice(["none", "zstd"])))
    cluster.start(3)
    status = cluster.run_job(job)
    manifest = check_text_output(job)
    assert status["maps"]["total"] > 3 and status["record_count"] == len(records)
    assert cluster.run_job(job)["job_id"] == manifest["job_id"]

    merge = job.replace(inputs=("output",), output="merged")
    cluster.run_job(merge)
    check_text_output(merge)


# Each is from a wrong result of another engine: the files, the options, and the sorted output.
CASES = {
    "quoted line feed": (["a.csv", b'k,v\n2,"x\n0,y"\n1,z\n'], "k", b"k,v\n", b"1,z\n",
                         b'2,"x\n0,y"\n'),
    "quote in an unquoted field": (["a.csv", b'k,v\n2,12" box\n1,"a\nb"\n3,c\n'], "k", b"k,v\n",
                                   b'1,"a\nb"\n', b'2,12" box\n', b"3,c\n"),
    "CR CR LF": (["a.csv", b"k,v\r\r\n2,b\r\r\n1,a\r\r\n"], "k", b"k,v\r\r\n", b"1,a\r\r\n",
                 b"2,b\r\r\n"),
    "CR is no part of the key": (["a.csv", b"v,k\r\n1,a\r\n2,a\r\n3,a"], "k", b"v,k\r\n",
                                 b"1,a\r\n", b"2,a\r\n", b"3,a\r\n"),
    "mark in a later file": (["a.csv", b"2,x\n", "b.csv", BYTE_ORDER_MARK + b"1,y\n"],
                             "1 --no-header", b"", b"1,y\n", b"2,x\n"),
    "no last terminator": (["a.csv", b"k,v\n2,x\n1,y"], "k", b"k,v\n", b"1,y\n", b"2,x\n"),
    "last line is not joined": (["a.txt", b"c\nb", "b.txt", b"a\n"], "line", b"", b"a\n", b"b\n",
                                b"c\n"),
    "binary lines": (["a.log", b"a\0z\n\xff\na\tb\na\na\0b"], "line", b"", b"a\n", b"a\0b\n",
                     b"a\0z\n", b"a\tb\n", b"\xff\n"),
    "line separator": (["a.jsonl", b'{"k":2,"v":"a\xe2\x80\xa8b"}\n{"k":1}\n'], "k", b"",
                       b'{"k":1}\n', b'{"k":2,"v":"a\xe2\x80\xa8b"}\n'),
    "large integers": (["a.ndjson", b'{"k":9007199254740993}\n{"k":9007199254740992}\n'], "k:int",
                       b"", b'{"k":9007199254740992}\n', b'{"k":9007199254740993}\n'),
    "mark in JSON": (["a.json", BYTE_ORDER_MARK + b'{"k":2}\n{"k":1}\n'], "k", b"", b'{"k":1}\n',
                     b'{"k":2}\n'),
    "negative zero": (["a.csv", b"k,j\n-0.0,2\n0.0,1\n"], "k:float,j:int", b"k,j\n", b"0.0,1\n",
                      b"-0.0,2\n"),
    "NaN": (["a.txt", b"-nan\ninf\n0.0\n-inf\nnan\n"], "1:float", b"", b"-inf\n", b"0.0\n",
            b"inf\n", b"-nan\n", b"nan\n"),
    "fields after nulls": (["a.csv", b"a,b,c\n1,,2\n1,0,0\n1,,1\n"], "a,b:int:nulls-first,c",
                           b"a,b,c\n", b"1,,1\n", b"1,,2\n", b"1,0,0\n"),
    "descending nulls": (["a.tsv", b"k\tv\nNA\ta\n5\tb\n", "b.tsv.gz",
                          compress_gzip(b"k\tv\n7\tc\n\td\n")], "k:int:desc --null NA", b"k\tv\n",
                         b"7\tc\n", b"5\tb\n", b"NA\ta\n", b"\td\n"),
    "files with only a header": (["a.csv", b"k\r\n", "b.csv", b"k\r\n", "c.csv", b'"k"\n1\n',
                                  "d.csv", b""], "k", b"k\r\n", b"1\n"),
    "no records": (["a.csv", b"k,v\n"], "k --allow-empty", b"k,v\n"),
    "spreadsheet": (["a.csv", b"sep=;\r\nd\xe9p\xf4t;k\r\nx;b\r\n\r\ny;a\r\n"],
                    "k --delimiter ; --ranges 9", b"d\xe9p\xf4t;k\r\n", b"y;a\r\n", b"x;b\r\n"),
    "range that starts like a mark": (["a.txt", b"a\n" + BYTE_ORDER_MARK + b"b\n\xff\xfec\n"],
                                      "line --ranges 50", b"", b"a\n", BYTE_ORDER_MARK + b"b\n",
                                      b"\xff\xfec\n"),
}


def test_known_faults_of_other_engines(cluster, storage):
    cluster.start(2)
    for name, (files, options, header, *records) in CASES.items():
        for file_name, content in zip(files[::2], files[1::2]):
            storage.write_file(f"{name}/input/{file_name}", content)
        job = TextJob(storage, records, header, (f"{name}/input",), f"{name}/output",
                      ("--key", *options.split()))
        for step in (job, job.replace(inputs=(job.output,), output=f"{name}/merged")):
            cluster.run_job(step)
            check_text_output(step)


def test_sort_needs_only_a_file_and_a_key(cluster, storage):
    storage.write_file("scans.csv", b"depot,weight_kg\nLyon,2.5\nBern,1\nLyon,10\n")
    job = TextJob(storage, [b"Bern,1\n", b"Lyon,10\n", b"Lyon,2.5\n"], b"depot,weight_kg\n",
                  ("scans.csv",), options=("--key", "depot,weight_kg:float:desc"))
    plan = cluster.run_command("sort", *job.get_options(), "--workers", 1, "--dry-run").stdout
    assert b"csv" in plan and b"Lyon,2.5" in plan
    cluster.run_command("sort", *job.get_options(), "--workers", 1)
    assert check_text_output(job)["key"] == "depot:text,weight_kg:float:desc"


@pytest.mark.parametrize("closing_text", ["", "\n"])
def test_parts_that_start_inside_quoted_csv_are_read_again(cluster, storage, closing_text):
    generator = random.Random(1)
    records = []
    for index in range(40):
        inner = "\n".join(f"{number},inner" for number in range(generator.randrange(60_000)))
        records.append(f"{index * 7 % 40},{quote_field(inner + closing_text)}\n".encode())
    storage.write_file("input/a.csv", b"k,v\n" + b"".join(records))
    job = TextJob(storage, sorted(records, key=lambda record: int(record.split(b",")[0])),
                  b"k,v\n", options=("--key", "k:int"))
    cluster.start(4, memory="32MiB")
    status = cluster.run_job(job)
    check_text_output(job)
    assert cluster.list_events(status["job_id"], "parts_restarted")
    assert status["maps"]["attempts"] <= 4 * status["maps"]["total"]


def make_skewed_lines(shape):
    generator = random.Random(shape)
    if shape == "hot key":
        return [b"%s %x\n" % (generator.choice([b"m", b"%d" % index]), generator.getrandbits(256))
                for index in range(700_000)]
    if shape == "sizes follow keys":
        lines = [b"%08d %s\n" % (index, b"x" * (3000 if index < 8000 else 10))
                 for index in range(800_000)]
        generator.shuffle(lines)
        return lines
    return [b"%c\n" % generator.randrange(97, 123) for _ in range(2_000_000)]


def check_peak_memory(workers, memory_bytes):
    for worker in workers:
        assert USES_SANITIZER or worker.get_peak_rss_bytes() <= memory_bytes + 32 * MIB


@pytest.mark.parametrize("shape", ["hot key", "sizes follow keys", "short lines"])
def test_skew_keeps_the_balance_and_the_memory_limit(cluster, storage, shape):
    lines = make_skewed_lines(shape)
    storage.write_file("input/a.txt", b"".join(lines))
    job = TextJob(storage, sorted(lines, key=lambda line: line.split()[0]),
                  options=("--key", "1", "--ranges", 8))
    workers = cluster.start(2, memory="16MiB")
    cluster.run_job(job)
    row_sizes = iter(10 + len(line.split()[0]) + len(line) for line in job.sorted_records)
    range_sizes = [sum(next(row_sizes) for _ in range(entry["record_count"]))
                   for entry in check_text_output(job)["ranges"]]
    assert len(range_sizes) == 8 and max(range_sizes) <= 1.1 * sum(range_sizes) / 8
    check_peak_memory(workers, 16 * MIB)


@pytest.mark.parametrize("faults", ["", "coordinator.sample=eio"], ids=["sampled", "no hints"])
@pytest.mark.parametrize("key", ["id,time:int", "id:int:desc,time:int", "id:float,time:int"])
def test_ranges_divide_only_values_that_exceed_the_limit(cluster, storage, key, faults):
    generator = random.Random(3)
    rows = [(5000 if index % 4 == 0 else generator.randrange(1000, 9000), generator.getrandbits(30))
            for index in range(400_000)]
    storage.write_file("input/a.csv", b"id,time\n" + b"".join(b"%d,%d\n" % row for row in rows))
    rows.sort(key=lambda row: (-row[0] if "desc" in key else row[0], row[1]))
    job = TextJob(storage, [b"%d,%d\n" % row for row in rows], b"id,time\n",
                  options=("--key", key, "--ranges", 12))
    cluster.start_coordinator(faults=faults)
    cluster.start(2)
    cluster.run_job(job)
    start, divided_ids = 0, set()
    for entry in check_text_output(job)["ranges"]:
        assert entry["continues_previous"] == (rows[start - 1][0] == rows[start][0])
        divided_ids |= {rows[start][0]} if entry["continues_previous"] else set()
        start += entry["record_count"]
    assert divided_ids == {5000}


def test_long_second_field_does_not_unbalance_a_hot_first_field(cluster, storage):
    generator = random.Random(4)
    lines = [b"hot %03d%s%x\n" % (generator.randrange(500), b"p" * 1100, generator.getrandbits(40))
             for _ in range(15_000)]
    storage.write_file("input/a.txt", b"".join(lines))
    job = TextJob(storage, sorted(lines), options=("--key", "1,2", "--ranges", 6))
    cluster.start(2)
    cluster.run_job(job)
    assert max(entry["record_count"] for entry in check_text_output(job)["ranges"]) < 1.2 * 2500


def test_compressed_runs_store_a_random_key_once(cluster, storage):
    generator = random.Random(1)
    records = [b"%s,1\n" % generator.randbytes(20).hex().encode() for _ in range(200_000)]
    content = b"key,value\n" + b"".join(records)
    storage.write_file("input/a.csv", content)
    job = TextJob(storage, sorted(records), b"key,value\n", options=("--key", "key"))
    cluster.start(1, "--scratch-limit", 19 * len(content) // 10)
    status = cluster.run_job(job)
    check_text_output(job)
    assert status["shuffle_bytes"] < 0.85 * len(content)


@pytest.mark.parametrize("range_count", [1, 300])
@pytest.mark.parametrize("template", [b'%s,%d,depot-%d,"%s"\n',
                                      b'{"id":"%s","time":%d,"depot":%d,"note":"%s"}\n'])
def test_runs_store_fields_without_their_keys(cluster, storage, template, range_count):
    """Scratch is scarce, since runs that stay in the memory of one machine are not compressed."""
    generator = random.Random(1)
    rows = [(b"JD%012d" % generator.randrange(10**9) if index % 10 else b"JD000500000000",
             1_767_225_600_000 + generator.randrange(86_400_000 if index % 10 else 1),
             generator.randrange(30),
             generator.choice([b"", b"lost, found"]) if index % 100_000 else b"n" * 100_000)
            for index in range(600_000)]
    is_json = template.startswith(b"{")
    header = b"" if is_json else b"id,time,depot,note\n"
    content = header + b"".join(template % row for row in rows)
    storage.write_file("input/a.jsonl" if is_json else "input/a.csv", content)
    rows.sort(key=lambda row: (row[0], -row[1]))
    job = TextJob(storage, [template % row for row in rows], header,
                  options=("--key", "id,time:int:desc", "--ranges", range_count))
    workers = cluster.start(2, "--scratch-limit", len(content), memory="16MiB")
    status = cluster.run_job(job)
    check_text_output(job)
    assert status["shuffle_bytes"] < 0.45 * len(content)
    check_peak_memory(workers, 16 * MIB)


@pytest.mark.parametrize("suffix, compress", COMPRESSORS[:2])
def test_largest_records_fit_a_worker_of_256_mib(cluster, storage, suffix, compress):
    records = []
    for index in range(8):
        records += [b"%d,%d\n" % (number % 97, index) for number in range(300_000)]
        records.append(b'%d,"%s"\n' % (index, b'a\n""' * (4 * MIB - 1)))
    storage.write_file(f"input/a.csv{suffix}", compress(b"k,v\n" + b"".join(records)))
    job = TextJob(storage, sorted(records, key=lambda record: int(record[:record.index(b",")])),
                  b"k,v\n", options=("--key", "k:int"))
    workers = cluster.start(1, memory="256MiB")
    cluster.run_job(job)
    check_text_output(job)
    check_peak_memory(workers, 256 * MIB)


@pytest.mark.parametrize("suffix, compress", COMPRESSORS[:3])
def test_record_limit_is_independent_of_the_input_compression(cluster, storage, suffix, compress):
    records = [b"%d,%d\n" % (number % 97, number) for number in range(600_000)]
    records.insert(500_000, b"5," + b"a" * 800_000 + b"\n")
    storage.write_file(f"input/a.csv{suffix}", compress(b"k,v\n" + b"".join(records)))
    job = TextJob(storage, sorted(records, key=lambda record: int(record[:record.index(b",")])),
                  b"k,v\n", options=("--key", "k:int", "--compression", "zstd"))
    workers = cluster.start(1, memory="16MiB")
    cluster.run_job(job)
    check_text_output(job)
    check_peak_memory(workers, 16 * MIB)


def test_keys_that_agree_in_their_first_kib_share_a_range(cluster, storage):
    generator = random.Random(2)
    lines = [b"%s%x\n" % (b"p" * 2000, generator.getrandbits(40)) for _ in range(12_000)]
    storage.write_file("input/a.txt", b"".join(lines))
    job = TextJob(storage, sorted(lines), options=("--ranges", 5))
    cluster.start(2, memory="16MiB")
    assert cluster.run_job(job)["reduces"]["total"] == 1
    check_text_output(job)
