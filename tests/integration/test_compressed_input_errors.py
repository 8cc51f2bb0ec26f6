"""A compressed file that is not whole, valid records is named, and nothing is published."""

import io
import json
import struct
import tarfile
import tempfile
import zipfile
from pathlib import Path

import pytest
import xxhash

from support.checker import check_no_output, check_output
from support.compressors import (COMPRESSORS, compress_gzip, compress_pzstd, compress_seekable,
                                 compress_zstd, create_compressed_job, encode_seek_table,
                                 make_compressible_records, run_compressor, split_content)
from support.inputs import InputTree
from support.records import Job, make_random_records, make_records

RECORDS = make_compressible_records(30_000)
CONTENT = RECORDS.tobytes()
BGZIP_END_MARKER_BYTES = 28


def flip_bit(content, offset):
    damaged = bytearray(content)
    damaged[offset] ^= 0x10
    return bytes(damaged)


def pad_to_records(content):
    return content + bytes(-len(content) % 100)


def make_archive(is_zip):
    archive = io.BytesIO()
    if is_zip:
        with zipfile.ZipFile(archive, "w") as writer:
            writer.writestr("a.dat", CONTENT)
    else:
        with tarfile.open(fileobj=archive, mode="w") as writer:
            member = tarfile.TarInfo("a.dat")
            member.size = len(CONTENT)
            writer.addfile(member, io.BytesIO(CONTENT))
    return pad_to_records(archive.getvalue())


def compress_with_dictionary(content):
    with tempfile.TemporaryDirectory() as directory:
        samples, dictionary = Path(directory, "samples"), Path(directory, "dictionary")
        samples.write_bytes(content[:200_000])
        run_compressor(b"", "zstd", "--train", "-B1000", "--maxdict=2000", samples,
                       "-o", dictionary)
        return run_compressor(content, "zstd", "-D", dictionary)


def list_stream_cases(name):
    content = COMPRESSORS[name](CONTENT)
    return [
        (name, content[:1], "truncated"),
        (name, content[:len(content) * 9 // 10], "truncated"),
        (name, content[:-1], "truncated"),
        (name, flip_bit(content, len(content) * 9 // 10), "corrupt"),
        (name, content + b"x", "trailing bytes"),
        (name, content + bytes(512), "trailing bytes"),
        (name, COMPRESSORS[name](CONTENT[:-1]), "size_bytes=2999999 is not a multiple"),
        (name, CONTENT, "remove the extension"),
        (name, b"", "truncated")]


def list_content_cases():
    line = b"x" * 99 + b"\n"
    shifted_lines = b"y" * 49 + b"\n" + line * 2000 + b"z" * 49 + b"\n"
    return [
        ("a.gz", compress_zstd(CONTENT), "name it *.zst"),
        ("a.zst", compress_gzip(CONTENT), "name it *.gz"),
        ("a.dat", pad_to_records(compress_gzip(CONTENT)), "name gzip data *.gz"),
        ("a.xz", CONTENT, "other than *.gz and *.zst"),
        ("a.gz", flip_bit(compress_gzip(CONTENT), -6), "incorrect data check"),
        ("a.zst", flip_bit(compress_zstd(CONTENT), -2), "checksum"),
        ("a.gz", COMPRESSORS["bgzip.gz"](CONTENT)[:-BGZIP_END_MARKER_BYTES], "truncated"),
        ("a.gz", compress_gzip(pad_to_records(compress_zstd(CONTENT))), "content is zstd data"),
        ("a.gz", compress_gzip(make_archive(is_zip=False)), "content is a tar archive"),
        ("a.zst", compress_zstd(make_archive(is_zip=True)), "content is a zip archive"),
        ("a.gz", compress_gzip(b"a,b,c\n1,2,3\n" * 25_000), "CSV"),
        ("a.gz", compress_gzip(line * 5000 + b"\n" + line[1:] + line), "line 5001"),
        ("a.zst", compress_zstd(shifted_lines), "line 1 has 50 bytes"),
        ("a.zst", compress_with_dictionary(CONTENT), "needs the dictionary"),
        ("a.zst", run_compressor(CONTENT, "zstd", "--long=27"), "window_bytes=134217728"),
        ("a.zst", run_compressor(CONTENT, "zstd", "--long=23"), "raise --memory")]


def check_failure(cluster, job, *expected_texts):
    """Returns the error. The file may be refused with the submission or by a task."""
    result = cluster.run_command("submit", *cluster.get_coordinator_option(), "--json",
                                 *job.get_options(), expected_status=None)
    assert result.returncode in (1, 2), expected_texts
    error = json.loads(result.stdout)["error"]
    for text in expected_texts:
        assert text in error["message"]
    check_no_output(job)
    return error


@pytest.mark.parametrize("group", ["gzip.gz", "zstd.zst", "seekable.zst", "content"])
def test_bad_file_is_named_with_its_cause(cluster, group):
    cluster.start(2, memory="16MiB")
    cases = list_content_cases() if group == "content" else list_stream_cases(group)
    for index, (name, content, cause) in enumerate(cases):
        cluster.storage.write_file(f"in-{index}/0.gz", compress_gzip(CONTENT[-1000:]))
        cluster.storage.write_file(f"in-{index}/{name}", content)
        job = Job(cluster.storage, RECORDS, (f"in-{index}",), f"out-{index}")
        url = cluster.storage.get_url(f"in-{index}/{name}")
        assert check_failure(cluster, job, url, cause)["path"] == url


@pytest.mark.all_storages
@pytest.mark.parametrize("compress", [compress_zstd, compress_seekable])
def test_the_repeated_command_sorts_a_repaired_file(cluster, compress):
    cluster.start(2)
    content = compress(CONTENT)
    job = Job(cluster.storage, RECORDS)
    for damaged in [content[:-200], flip_bit(content, len(content) * 9 // 10)]:
        cluster.storage.write_file("input/a.zst", damaged)
        assert check_failure(cluster, job, "input/a.zst")["code"] == "input_malformed"
    cluster.storage.write_file("input/a.zst", content)
    cluster.run_job(job)
    check_output(job)


def test_record_counts_and_headers_are_checked_after_decompression(cluster):
    cluster.start(1)
    job = create_compressed_job(cluster.storage, RECORDS, ["gzip.gz", "zstd.zst"],
                                "--expect-records", 30_001)
    result = cluster.run_command("submit", *cluster.get_coordinator_option(), "--dry-run",
                                 *job.get_options())
    assert "only the job counts their records" in result.stderr
    error = check_failure(cluster, job, "record_count=30000", "--expect-records=30001")
    assert error["code"] == "record_count_mismatch"
    check_failure(cluster, job.replace(output="header", options=("--header-bytes", 2_000_000)),
                  "size_bytes=1500000 is less than --header-bytes")

    cluster.storage.write_file("empty/a.gz", compress_gzip(b""))
    job = Job(cluster.storage, RECORDS[:0], ("empty",), "nothing")
    check_failure(cluster, job, "--allow-empty")
    cluster.run_job(job.replace(options=("--allow-empty",)))
    check_output(job)


def test_verify_names_a_damaged_input_file(cluster):
    cluster.start(1)
    job = create_compressed_job(cluster.storage, RECORDS, ["zstd.zst", "gzip.gz", "zstd.zst"])
    cluster.run_job(job)
    path = "input/0001-gzip.gz"
    content = cluster.storage.read_file(path)
    for damaged, cause in [(flip_bit(content, -6), "corrupt"), (content[:-1], "truncated")]:
        cluster.storage.write_file(path, damaged)
        for options in [(), cluster.get_coordinator_option()]:
            result = cluster.run_command("verify", cluster.storage.get_url("output"), *options,
                                         expected_status=1)
            assert f"{path}: the gzip stream is {cause}" in result.stderr


# A compressed file that ends at a frame boundary is refused if its format shows the loss.

PZSTD_HEADER_BYTES = 12


@pytest.mark.parametrize("frame_count", [0, 1])
def test_pzstd_file_that_ends_after_a_header_is_truncated(cluster, frame_count):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("input/a.dat")
    frames = [compress_pzstd(make_records(100, seed=seed).tobytes()) for seed in (11, 13)]
    tree.storage.write_file("input/b.zst", b"".join(frames[:frame_count])
                            + frames[frame_count][:PZSTD_HEADER_BYTES])
    result = tree.submit(tree.create_job(["input"]), expected_status=None)
    assert result.returncode in (1, 2)
    assert "b.zst" in result.stderr and "truncated" in result.stderr


def test_other_file_may_end_with_a_skippable_frame(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.records["input/a.zst"] = records = make_records(100)
    tree.storage.write_file("input/a.zst", compress_zstd(records.tobytes())
                            + struct.pack("<III", 0x184D2A50, 4, 0))
    tree.sort(["input"], "output", ["input/a.zst"])


# A seekable zstd file may have its checksums in the seek table instead of its frames.


def compress_with_table(content, damaged_index=None):
    """Every second frame has a checksum of its own too."""
    parts = split_content(content, len(content) // 8 + 7)
    frames = [bytearray(compress_zstd(part, "--check" if index % 2 else "--no-check"))
              for index, part in enumerate(parts)]
    if damaged_index is not None:
        frames[damaged_index][-5] ^= 1  # Incompressible content is stored unchanged.
    return b"".join(frames) + encode_seek_table(
        [(len(frame), len(part), xxhash.xxh64_intdigest(part) % 2**32)
         for frame, part in zip(frames, parts)])


@pytest.mark.parametrize("record_count, copy_count", [(4000, 1), (4000, 2), (300_000, 1)],
                         ids=["whole", "concatenated", "divided"])
def test_changed_bit_in_any_frame_is_found(cluster, record_count, copy_count):
    cluster.start(2)
    tree = InputTree(cluster)
    records = tree.records["in/a.zst"] = make_random_records(record_count)
    first, *others = split_content(records.tobytes(), records.nbytes // copy_count)
    rest = b"".join(map(compress_with_table, others))
    tree.storage.write_file("in/a.zst", compress_with_table(first) + rest)
    tree.sort(["in"], "intact", ["in/a.zst"])
    assert (json.loads(tree.last_result.stdout)["maps"]["total"] > 1) == (record_count > 4000)
    for index in range(0, 8, 2):
        tree.storage.write_file("in/a.zst", compress_with_table(first, index) + rest)
        result = tree.submit(tree.create_job(["in"], f"damaged-{index}"), expected_status=None)
        assert result.returncode in (1, 2)
        assert "differ from the checksums in the seek table" in result.stderr
