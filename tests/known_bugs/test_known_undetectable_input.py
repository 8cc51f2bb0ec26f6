"""Open bugs: lost input that gives the same bytes and replies as some complete input."""

import random

import pytest

from support.compressors import compress_gzip, compress_zstd
from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug
from support.records import make_records


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


@mark_known_bug(51)
@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_data_object_does_not_hide_the_prefix_of_its_name(tree):
    tree.write_files("control/b.dat", "input/b.dat", "input/b.dat/a.dat")
    assert tree.storage.read_file("input/b.dat/a.dat")
    # The store lists the same keys with and without the hidden object.
    assert len(tree.storage.list_files("input")) == len(tree.storage.list_files("control")) == 1
    assert not tree.storage.list_files("input/b.dat")
    result = tree.submit(tree.create_job(["input"]), expected_status=None)
    with expect_bug():
        assert result.returncode != 0


@mark_known_bug(58)
@pytest.mark.parametrize("name, compress", [("a.gz", compress_gzip), ("a.zst", compress_zstd)])
def test_file_without_its_last_member_is_refused(tree, name, compress):
    parts = [make_records(100, seed=seed).tobytes() for seed in (1, 3)]
    truncated = b"".join(map(compress, parts))[:-len(compress(parts[1]))]
    # A complete file of the first part, which must be sorted, has the same bytes.
    assert truncated == compress(parts[0])
    tree.storage.write_file(f"input/{name}", truncated)
    result = tree.submit(tree.create_job(["input"]), expected_status=None)
    with expect_bug():
        assert result.returncode != 0


@mark_known_bug(58)
def test_corrupt_zstd_frame_without_a_checksum_is_refused(tree):
    content = random.Random(1).randbytes(100)  # Incompressible, so the frame holds it unchanged.
    changed_content = content[:-1] + bytes([content[-1] ^ 1])
    frame = compress_zstd(content, "--no-check")
    corrupt_frame = frame[:-1] + bytes([frame[-1] ^ 1])
    # An intact file of other records, which must be sorted, has the same bytes.
    assert corrupt_frame == compress_zstd(changed_content, "--no-check")
    tree.storage.write_file("input/a.zst", corrupt_frame)
    result = tree.submit(tree.create_job(["input"]), expected_status=None)
    with expect_bug():
        assert result.returncode != 0
