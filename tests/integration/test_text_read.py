"""`read` and `ranges` on outputs of lines, CSV, TSV and JSON Lines."""

import csv
import io
import itertools
import json
import random

import pytest

from support.checker import read_manifest
from support.outputs import pin_urls
from support.text_outputs import (encode_row, encode_rows, get_header, get_order, make_scans,
                                  sort_scans)
from support.text_records import (BLOCK_BYTES, EXTENSIONS, TYPES, Field, TextJob,
                                  make_random_records)


def read_output(cluster, job, *options, **keywords):
    url = job.storage.get_url(job.output)
    urls = pin_urls(cluster, url) if "--shard" in options else [url]
    return cluster.run_command("read", *urls, *options, **keywords)


def format_key(*values):
    text = io.StringIO()
    csv.writer(text, lineterminator="").writerow(values)
    return text.getvalue()


def list_boundary_indexes(job):
    """Returns the indexes of the records that hold the first or the last byte of a block."""
    indexes, index = set(), 0
    for entry in read_manifest(job)["ranges"]:
        offset = len(job.header)
        indexes.update([index, index + entry["record_count"] - 1])
        for record in job.sorted_records[index:index + entry["record_count"]]:
            if (offset - 1) // BLOCK_BYTES != (offset + len(record)) // BLOCK_BYTES:
                indexes.add(index)
            offset, index = offset + len(record), index + 1
    return sorted(indexes)


def sort_lines(cluster, storage, lines, *options):
    storage.write_file("input/a.txt", b"".join(line + b"\n" for line in lines))
    job = TextJob(storage, [line + b"\n" for line in sorted(lines)], options=options)
    cluster.run_job(job)
    return job


@pytest.mark.all_storages
@pytest.mark.parametrize("format_name, compression",
                         [("csv", "none"), ("tsv", "zstd"), ("jsonl", "zstd"), ("lines", "none")])
def test_keys_and_shards_select_their_records(cluster, storage, format_name, compression):
    generator = random.Random(f"{format_name} {storage.name}")
    rows = make_scans(generator, 40_000, large_note_count=3)
    cluster.start(2, memory="128MiB")
    job = sort_scans(cluster, storage, format_name, rows, "--ranges", 3, "--compression",
                     compression)
    rows.sort(key=get_order)
    assert read_output(cluster, job).stdout == encode_rows(format_name, rows)

    def check_selection(options, is_selected):
        expected = job.header + b"".join(itertools.compress(job.sorted_records,
                                                            map(is_selected, rows)))
        assert read_output(cluster, job, *options).stdout == expected, options

    for index in list_boundary_indexes(job):
        row = rows[min(index + generator.randrange(2), len(rows) - 1)]
        key, order = format_key(*row[:2]), get_order(row)
        check_selection([f"--key={key}"], lambda other: other[:2] == row[:2])
        option = generator.choice(["--from", "--to"])
        check_selection([f"{option}={key}"],
                        lambda other: (get_order(other) < order) == (option == "--to"))
    check_selection(["--key", "d1"], lambda row: row[0] == "d1")
    check_selection(["--key", '"a,""b"""'], lambda row: row[0] == 'a,"b"')
    check_selection(["--key", "hub,"], lambda row: row[:2] == ("hub", None))
    check_selection(["--key", "hub,+007"], lambda row: row[:2] == ("hub", 7))
    check_selection(["--key", "absent"], lambda row: False)
    check_selection(["--prefix", "d1"], lambda row: row[0].startswith("d1"))
    check_selection(["--from", "d15", "--to", "d17"], lambda row: "d15" <= row[0] < "d17")

    shards = [read_output(cluster, job, "--no-header", "--shard", f"{index}/7").stdout
              for index in range(7)]
    assert b"".join(shards) == b"".join(job.sorted_records)
    offsets = [0, *itertools.accumulate(map(len, job.sorted_records))]
    starts = [offsets.index(offset) for offset in itertools.accumulate(map(len, shards[:-1]))]
    changes = [index for index in range(1, len(rows)) if rows[index - 1][0] != rows[index][0]]
    for index, start in enumerate(starts, 1):
        rank = len(rows) * index // 7
        assert start == min([*changes, len(rows)], key=lambda change: abs(change - rank))


@pytest.mark.parametrize("line_bytes", [64, 1024, 1025, 4096, 2 * BLOCK_BYTES])
def test_lines_that_end_with_a_block_and_differ_only_at_their_end(cluster, storage, line_bytes):
    step = max(BLOCK_BYTES // line_bytes, 1)
    count = 8 * step
    lines = [f"{index * 4 // count}".encode().ljust(line_bytes - 7, b"x") + b"%06d" % index
             for index in range(count)]
    cluster.start(1)
    job = sort_lines(cluster, storage, random.Random(0).sample(lines, count), "--ranges", 2)
    shard_count = count // step
    for index in range(shard_count):
        shard = read_output(cluster, job, "--shard", f"{index}/{shard_count}").stdout
        assert shard == b"".join(job.sorted_records[index * step:(index + 1) * step])
    for index in range(0, count if line_bytes < BLOCK_BYTES else 0, step):  # An argument is short.
        line = lines[index].decode()
        assert read_output(cluster, job, "--key", line).stdout == job.sorted_records[index]
        assert read_output(cluster, job, "--key", line[:-1]).stdout == b""
        assert read_output(cluster, job, "--to", line).stdout == b"".join(
            job.sorted_records[:index])
        assert read_output(cluster, job, "--prefix", line[:-2]).stdout == b"".join(
            record for record in job.sorted_records if record.startswith(line[:-2].encode()))
    cluster.run_command("verify", storage.get_url("output"))


def test_line_is_not_its_continuation(cluster, storage):
    lines = [b"", b"a", b"a", b"a\0", b"a\tb", b"a,b", b'a"', b"\xff", b"\xff\xff"]
    cluster.start(1)
    job = sort_lines(cluster, storage, lines)
    assert read_output(cluster, job, "--key", "a").stdout == b"a\na\n"
    assert read_output(cluster, job, "--key", "a,b").stdout == b"a,b\n"
    assert read_output(cluster, job, "--prefix", "\udcff").stdout == b"\xff\n\xff\xff\n"
    shards = [read_output(cluster, job, "--shard", f"{index}/9").stdout for index in range(9)]
    assert [shard for shard in shards if shard] == [
        b"".join(records) for _, records in itertools.groupby(job.sorted_records)]


def test_null_of_json_is_no_text(cluster, storage):
    records = [b'{"k":""}\n', b'{"k":"null"}\n', b'{"k":"nulled"}\n', b'{"k":null}\n']
    storage.write_file("input/a.jsonl", b"".join(records))
    job = TextJob(storage, records, options=("--key", "k"))
    cluster.start(1)
    cluster.run_job(job)
    for option, key, start, end in [("--key", '""', 0, 1), ("--key", '"null"', 1, 2),
                                    ("--key", "null", 3, 4), ("--prefix", '""', 0, 3),
                                    ("--prefix", '"null"', 1, 3), ("--prefix", "null", 3, 4)]:
        assert read_output(cluster, job, option, key).stdout == b"".join(records[start:end])


@pytest.mark.parametrize("format_name", EXTENSIONS)
def test_keys_of_ranges_select_their_first_and_last_records(cluster, storage, format_name):
    generator = random.Random(format_name)
    fields = [Field(type_name, generator.random() < 0.5, generator.random() < 0.5)
              for type_name in generator.sample(TYPES, len(TYPES))]
    header, records, sorted_records, options = make_random_records(generator, format_name, fields,
                                                                   200_000)
    storage.write_file(f"input/a.{EXTENSIONS[format_name]}", header + b"".join(records))
    job = TextJob(storage, sorted_records, header, options=(*options, "--ranges", 20))
    cluster.start(1)
    cluster.run_job(job)
    report = json.loads(cluster.run_command("ranges", "--json", storage.get_url("output")).stdout)
    assert (report["format"], report["record_size"]) == (format_name, None)
    assert len(report["ranges"]) >= 10
    start = 0
    for entry in report["ranges"]:
        end = start + entry["record_count"]
        for key, index in ((entry["first_key"], start), (entry["last_key"], end - 1)):
            found = json.loads(read_output(cluster, job, "--json", f"--key={key}").stdout)
            assert {"key": key, "record": sorted_records[index].decode()} in found["records"]
        start = end
    assert len(cluster.run_command("ranges", storage.get_url("output")).stdout.splitlines()) > 10


@pytest.mark.all_storages
@pytest.mark.parametrize("format_name", ["csv", "jsonl"])
def test_outputs_are_merged_stably_under_one_header(cluster, storage, format_name):
    generator = random.Random(format_name)
    parts = [[], *(make_scans(generator, count, count // 10_000) for count in (30_000, 50, 20_000))]
    cluster.start(2, memory="128MiB")
    urls = []
    for index, rows in enumerate(parts):
        sort_scans(cluster, storage, format_name, rows, "--allow-empty", "--ranges", index + 1,
                   "--compression", ["none", "zstd"][index % 2], name=f"output{index}")
        urls.append(storage.get_url(f"output{index}"))
    rows = sorted(itertools.chain(*parts), key=get_order)
    assert cluster.run_command("read", urls[0]).stdout == get_header(format_name)
    for memory in ("1GiB", "21MiB"):
        assert cluster.run_command("read", *urls, "--memory", memory).stdout == encode_rows(
            format_name, rows)
    assert cluster.run_command("read", *urls, "--key", "hub").stdout == encode_rows(
        format_name, [row for row in rows if row[0] == "hub"])
    urls = pin_urls(cluster, *urls)
    shards = [cluster.run_command("read", *urls, "--no-header", "--shard", f"{index}/3").stdout
              for index in range(3)]
    assert all(shards) and get_header(format_name) + b"".join(shards) == encode_rows(format_name,
                                                                                     rows)


def test_invalid_requests_are_refused_before_any_output(cluster, storage):
    cluster.start(1)
    job = sort_scans(cluster, storage, "csv", [("a", 1, "x")])
    sort_scans(cluster, storage, "tsv", [("b", 1, "x")], name="tsv")
    storage.write_file("other/a.csv", b"depot,note,weight\nb,y,2\n")
    cluster.run_job(job.replace(inputs=("other",), output="reordered"))
    for options, message in [(["--key", "a,heavy"], 'field=weight: value="heavy" is not an int'),
                             (["--key", "a,1,x"], "at most field_count=2"),
                             (["--key", '"a'], "not one CSV record"),
                             (["--from", "a,1", "--to", "a,2"], "is after --to"),
                             (["--format", "jsonl"], "omit --format"),
                             (["--format", "csv", "--columns", "a=0:1"], "omit --columns"),
                             ([storage.get_url("tsv")], "cannot be merged"),
                             ([storage.get_url("reordered")], "cannot be merged")]:
        result = read_output(cluster, job, *options, expected_status=2)
        assert message in result.stderr and result.stdout == b""
    assert read_output(cluster, job, "--format", "csv").stdout == job.header + b"a,1,x\r\n"


@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_damage_fails_a_read_after_only_whole_correct_records(cluster, storage, compression):
    generator = random.Random(compression)
    rows = make_scans(generator, 20_000, large_note_count=1)
    cluster.start(1, memory="128MiB")
    job = sort_scans(cluster, storage, "csv", rows, "--ranges", 1, "--compression", compression)
    manifest = read_manifest(job)
    selections = [("--memory", "18MiB"), ("--key", "hub"), ("--shard", "1/3")]
    expected = {options: read_output(cluster, job, *options).stdout for options in selections}
    range_path, index_path = (f"output/{manifest[name][0]['path']}"
                              for name in ("ranges", "checksum_files"))
    range_bytes, index_bytes = (len(storage.read_file(path)) for path in (range_path, index_path))
    flips = [(range_path, offset, 1) for offset in range(3, range_bytes, range_bytes // 9)]
    # In each entry: the checksum, the offset, the flag for no offset, and the record index.
    flips += [(index_path, start + offset, mask) for start in range(0, index_bytes, 16)
              for offset, mask in [(0, 1), (8, 1), (10, 4), (10, 8), (13, 1)]]
    for path, offset, mask in flips:
        content = storage.read_file(path)
        storage.write_file(path, content[:offset] + bytes([content[offset] ^ mask]) +
                           content[offset + 1:])
        for options, expected_output in expected.items():
            result = read_output(cluster, job, *options, expected_status=None)
            if result.returncode == 0:
                assert result.stdout == expected_output
                # Some bits of a zstd frame have no effect on its content.
                assert options != selections[0] or (path, compression) == (range_path, "zstd")
                continue
            assert result.returncode == 1 and storage.get_url(range_path) in result.stderr
            assert expected_output.startswith(result.stdout)
            decoded = csv.reader(io.StringIO(result.stdout.decode(), newline=""))
            assert b"".join(encode_row("csv", row) for row in decoded) == result.stdout
        storage.write_file(path, content)
