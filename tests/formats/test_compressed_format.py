"""Manifest format version 2, whose range files are compressed."""

import json
import shutil
from pathlib import Path

import jsonschema
import pytest

import rangesort
from support.cluster import REPOSITORY
from support.outputs import serialize_manifest
from support.zstd_files import decompress

# Never regenerate it. Each of its two ranges has a frame of four records, and a frame of two.
SAMPLE_DIRECTORY = Path(__file__).parent / "version-2-zstd"
SAMPLE_RECORDS = [f"parcel-{index:02}".encode().ljust(2**16, b".") for index in range(12)]


@pytest.fixture
def path(tmp_path):
    return shutil.copytree(SAMPLE_DIRECTORY, tmp_path / "sample")


def test_sample_is_read_verified_and_sorted_again(cluster, path):
    jsonschema.validate(json.loads((path / "_manifest.json").read_text()),
                        json.loads((REPOSITORY / "docs/manifest.schema.json").read_text()))
    content = b"".join(map(Path.read_bytes, sorted(path.glob("part-*"))))
    assert decompress(content) == b"".join(SAMPLE_RECORDS)
    assert cluster.run_command("read", path).stdout == b"".join(SAMPLE_RECORDS)
    assert list(rangesort.SortedOutput(path).read_records()) == SAMPLE_RECORDS
    cluster.run_command("verify", path, "--output-only")
    cluster.run_command("sort", "--input", path, "--output", path.with_name("reversed"),
                        "--key", "0:9:desc", "--record-size", 2**16, "--workers", 1,
                        "--scratch", cluster.directory / "scratch")
    assert list(rangesort.SortedOutput(path.with_name("reversed")).read_records()) == (
        SAMPLE_RECORDS[::-1])


@pytest.mark.parametrize("change", [
    {"format_version": 1}, {"compression": "none"}, {"compression": "gzip"},
    {"format_version": 1, "compression": "none"}, {"block_record_count": 3},
    {"block_record_count": 0, "checksum_files": []}])
def test_manifest_that_contradicts_its_files_is_refused(cluster, path, change):
    manifest = json.loads((path / "_manifest.json").read_text())
    (path / "_manifest.json").write_bytes(serialize_manifest({**manifest, **change}))
    assert cluster.run_command("read", path, expected_status=1).stdout == b""
    with pytest.raises(rangesort.DataLossError):
        next(iter(rangesort.SortedOutput(path).read_records()))
