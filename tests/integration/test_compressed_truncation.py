"""A compressed file that ends at a frame boundary is refused if its format shows the loss."""

import struct

import pytest

from support.compressors import compress_pzstd, compress_zstd
from support.inputs import InputTree
from support.records import make_records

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
