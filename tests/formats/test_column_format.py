"""Manifest format version 5, whose range files have column frames."""

import json
import shutil
from pathlib import Path

import jsonschema
import pytest
import xxhash

from support.cluster import REPOSITORY
from support.column_frames import FIELD_KINDS, decode_file
from support.outputs import serialize_manifest

# Never regenerate it. Its first range has a column frame, and its second one a zstd frame.
SAMPLE_DIRECTORY = Path(__file__).parent / "version-5-columns"
RECORD_COUNT = 400


def make_sample_record(index):
    noise = b"".join(xxhash.xxh3_128_digest(b"%d" % index, seed) for seed in range(9))
    if index >= RECORD_COUNT // 2:
        return b"z%07d" % index + noise[:120]
    words = [b"north", b"so", b"eastern", b"west", b"harbour-side", b"up", b"lowlands", b"mid"]
    return b"".join([
        b"a%07d" % (index * 3001 + noise[0]), b"\xff" * 12, noise[1:4],
        (index * 70_001 + noise[4]).to_bytes(8, "big"), noise[5:8],
        (index * 90_001 + noise[8]).to_bytes(8, "little"), noise[9:12],
        xxhash.xxh3_128_digest(b"%d" % (index // 20)), noise[12:15],
        b"|".join(words[value % 8] for value in noise[15:19]).ljust(64)])


SAMPLE_RECORDS = b"".join(map(make_sample_record, range(RECORD_COUNT)))


@pytest.fixture
def path(tmp_path):
    return shutil.copytree(SAMPLE_DIRECTORY, tmp_path / "sample")


def test_sample_has_every_kind_of_field_and_is_read_and_verified(cluster, path):
    jsonschema.validate(json.loads((path / "_manifest.json").read_text()),
                        json.loads((REPOSITORY / "docs/manifest.schema.json").read_text()))
    found_kinds = set()
    assert b"".join(decode_file(file.read_bytes(), found_kinds)
                    for file in sorted(path.glob("part-*"))) == SAMPLE_RECORDS
    assert found_kinds == {*FIELD_KINDS, "zstd"}
    assert cluster.run_command("read", path).stdout == SAMPLE_RECORDS
    cluster.run_command("verify", path, "--output-only")


@pytest.mark.parametrize("change", [{"format_version": 2}, {"compression": "zstd"}])
def test_version_that_contradicts_the_compression_is_refused(cluster, path, change):
    manifest = json.loads((path / "_manifest.json").read_text())
    (path / "_manifest.json").write_bytes(serialize_manifest({**manifest, **change}))
    assert cluster.run_command("read", path, expected_status=1).stdout == b""
