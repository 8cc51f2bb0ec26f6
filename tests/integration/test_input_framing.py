"""Bytes that are not records of the job's size are never sorted."""

import bz2
import gzip
import io
import json
import lzma
import tarfile
import zipfile

import numpy as np
import pytest

from support.checker import check_no_output, check_output
from support.inputs import InputTree
from support.records import Job, make_random_records, make_records

LINE_COUNT = 1000


def make_lines(line_count=LINE_COUNT, size_bytes=100, terminator=b"\n"):
    return [(b"%020d" % (index * 7919 % 1009)).ljust(size_bytes - len(terminator), b"x")
            + terminator for index in range(line_count)]


def pad_to_records(content, padding=b"\0"):
    return content + padding * (-len(content) % 100)


def make_zip(content):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        archive.writestr("scans.dat", content)
    return buffer.getvalue()


def make_tar(content):
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w") as archive:
        member = tarfile.TarInfo("scans.dat")
        member.size = len(content)
        archive.addfile(member, io.BytesIO(content))
    return buffer.getvalue()


def make_parquet(content):
    """Has the envelope of a Parquet file, whose first page and footer start with Thrift fields."""
    footer = b"\x15\x02\x19\x1c" + bytes(84)
    return b"PAR1\x15\x00\x15" + content[3:] + footer + len(footer).to_bytes(4, "little") + b"PAR1"


def shorten_one_line(lines, index):
    """Keeps the total size by lengthening a later line."""
    return [*lines[:index], lines[index][1:], *lines[index + 1:-2], b"x" + lines[-2], lines[-1]]


CSV = b"".join(b"1Z%d,%d,D\xc3\xa9p\xc3\xb4t %d\n" % (index**2, index, index % 7)
               for index in range(LINE_COUNT))
JSON_LINES = b"".join(b'{"parcel_id": "1Z%d"}\n' % index**2 for index in range(LINE_COUNT))
RECORDS = make_records(LINE_COUNT).tobytes()
# Each has a size that is a multiple of 100, and the texts that its refusal must have.
MALFORMED_FILES = {
    "lines-99": (b"".join(make_lines(size_bytes=99)), "offset_bytes=0:", "--record-size 99"),
    "lines-101": (b"".join(make_lines(size_bytes=101)), "offset_bytes=0:", "--record-size 101"),
    "crlf-102": (b"".join(make_lines(size_bytes=102, terminator=b"\r\n")), "CRLF", "size 102"),
    "lines-50": (b"".join(make_lines(size_bytes=50)), "offset_bytes=0:", "--record-size 50"),
    "short-line": (b"".join(shorten_one_line(make_lines(), 3)), "offset_bytes=300:", "99 bytes"),
    "csv": (pad_to_records(CSV, b"\n"), "offset_bytes=0:", "CSV"),
    "latin-1-csv": (pad_to_records(CSV.decode().encode("latin-1")), "offset_bytes=0:", "CSV"),
    "utf-16-csv": (pad_to_records(CSV.decode().encode("utf-16")), "UTF-16"),
    "utf-16-be": (pad_to_records(b"\xfe\xff" + CSV.decode().encode("utf-16-be")), "UTF-16"),
    "json-lines": (pad_to_records(JSON_LINES, b" "), "offset_bytes=0:", "JSON Lines"),
    "gzip": (pad_to_records(gzip.compress(RECORDS)), "offset_bytes=0:", "gzip"),
    "bzip2": (pad_to_records(bz2.compress(RECORDS)), "bzip2"),
    "xz": (pad_to_records(lzma.compress(RECORDS)), "xz"),
    "zip": (pad_to_records(make_zip(RECORDS)), "zip"),
    "tar": (pad_to_records(make_tar(RECORDS)), "tar"),
    "parquet": (make_parquet(RECORDS), "offset_bytes=0:", "Parquet"),
}


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


def create_text_job(tree, content, *options, record_size=100, output="output"):
    tree.storage.write_file("text/a.dat", content)
    records = np.frombuffer(content, np.uint8).reshape(-1, record_size)
    return Job(tree.storage, records, ("text",), output, key="0:20", options=options)


def check_failure(tree, job, *expected_texts):
    error = json.loads(tree.submit(job, expected_status=1).stdout)["error"]
    assert error["code"] == "input_malformed"
    for text in expected_texts:
        assert text in error["message"]
    check_no_output(job)
    return error


@pytest.mark.all_storages
def test_other_formats_are_refused_with_their_cause(tree):
    for name, (content, *expected_texts) in MALFORMED_FILES.items():
        assert len(content) % 100 == 0
        tree.storage.write_file(f"{name}/scans.dat", content)
        message = tree.check_refusal([name], f"input={tree.get_url(name)}/scans.dat:")
        assert all(text in message.partition("scans.dat")[2] for text in expected_texts), message


def test_wrong_size_is_refused_with_its_cause(tree):
    tree.storage.write_file("in/a.dat", b"".join(make_lines(7, size_bytes=101)))
    tree.storage.write_file("in/b.dat", b"\xef\xbb\xbf" + b"".join(make_lines(7)))
    tree.check_refusal(["in"], "remainder 7", "--record-size 101", "byte-order mark")


@pytest.mark.parametrize("name", ["csv", "gzip"])
def test_map_checks_a_file_that_the_listing_does_not_sample(tree, name):
    paths = [f"in/{index:02}.dat" for index in range(40)]
    tree.write_files(*paths)
    tree.storage.write_file("in/last.dat", MALFORMED_FILES[name][0])
    error = check_failure(tree, tree.create_job(["in"]), *MALFORMED_FILES[name][1:])
    assert error["path"] == tree.get_url("in/last.dat")
    tree.sort(["in"], "output", paths, ["--exclude", "last.dat"])


@pytest.mark.all_storages
def test_every_line_of_every_split_is_checked(tree):
    lines = make_lines(400_000)
    job = create_text_job(tree, b"".join(shorten_one_line(lines, 150_001)))
    check_failure(tree, job, "offset_bytes=15000100:", "line 150002 has 99 bytes")
    lines[399_000] = bytes(100)
    check_failure(tree, create_text_job(tree, b"".join(lines)), "offset_bytes=39900000:")
    job = create_text_job(tree, b"".join(lines), "--record-terminator", "none")
    assert json.loads(tree.submit(job, expected_status=0).stdout)["maps"]["total"] > 1
    check_output(job, is_cleaned_up=False)


def test_explicit_terminator_applies_to_binary_records(tree):
    records = make_random_records(5000)
    records[:, 98:] = list(b"\r\n")
    for terminator in ("auto", "lf", "crlf"):
        job = create_text_job(tree, records.tobytes(), "--record-terminator", terminator,
                              output=terminator)
        tree.submit(job, expected_status=0)
        check_output(job, is_cleaned_up=False)
    records[4000, 98] = 0
    check_failure(tree, create_text_job(tree, records.tobytes(), "--record-terminator", "crlf"),
                  "offset_bytes=400000:", "does not end with CRLF")
    tree.check_refusal(["text"], "not auto, lf, crlf or none",
                       options=["--record-terminator", "cr"])


def test_text_records_and_binary_records_with_signatures_are_sorted(tree):
    signatures = [b"\x1f\x8b\x08\x00", b"PAR1", b"\x28\xb5\x2f\xfd", b"PK\x03\x04", b"BZh9", b"ORC"]
    contents = [b"".join(make_lines()), b"".join(make_lines(terminator=b"\r\n")),
                b"".join(make_lines(terminator=b"")), b"PAR1" * 25 * LINE_COUNT]
    contents += [signature + make_random_records(LINE_COUNT, seed=seed).tobytes()[len(signature):]
                 for seed, signature in enumerate(signatures)]
    for index, content in enumerate(contents):
        tree.write_records(f"in/{index:02}", np.frombuffer(content, np.uint8).reshape(-1, 100))
    tree.sort(["in"], "output", list(tree.records))
