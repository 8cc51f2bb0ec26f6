"""An open bug: NUL-padded lines are taken for binary records, or the reverse."""

import numpy as np

from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug


@mark_known_bug(52)
def test_lines_of_irregular_sizes_with_a_binary_field_are_refused(cluster):
    cluster.start(1)
    content = b"".join((b"%010dAMS\0\1\2" % index).ljust(95 + index % 9, b"x") + b"\n"
                       for index in range(900))
    assert len(content) % 100 == 0
    cluster.storage.write_file("input/a.dat", content)
    tree = InputTree(cluster)
    result = tree.submit(tree.create_job(["input"]), expected_status=None)
    with expect_bug():
        assert result.returncode != 0


@mark_known_bug(52)
def test_padded_records_whose_last_integer_is_10_in_every_second_one_are_sorted(cluster):
    cluster.start(1)
    content = b"".join((b"P%010d" % index).ljust(96, b"\0") + (50, 10)[index % 2].to_bytes(4, "big")
                       for index in range(3000))
    # Lines of 200 bytes with two padded fields, which must be refused, have the same bytes.
    assert content == b"".join((b"P%010d" % index).ljust(99, b"\0")
                               + (b"2P%010d" % (index + 1)).ljust(100, b"\0") + b"\n"
                               for index in range(0, 3000, 2))
    cluster.storage.write_file("input/a.dat", content)
    tree = InputTree(cluster)
    result = tree.submit(tree.create_job(["input"]), expected_status=None)
    with expect_bug():
        assert result.returncode == 0, result.stderr


@mark_known_bug(52)
def test_padded_lines_of_half_a_record_are_refused(cluster):
    cluster.start(1)
    content = b"".join((b"P%010d" % index).ljust(49, b"\0") + b"\n" for index in range(3000))
    # Records with two big-endian integers of 10, which must be sorted, have the same bytes.
    assert content == b"".join(
        b"".join((b"P%010d" % number).ljust(46, b"\0") + (10).to_bytes(4, "big")
                 for number in (index, index + 1)) for index in range(0, 3000, 2))
    cluster.storage.write_file("input/a.dat", content)
    tree = InputTree(cluster)
    result = tree.submit(tree.create_job(["input"]), expected_status=None)
    with expect_bug():
        assert result.returncode != 0


@mark_known_bug(52)
def test_padded_records_of_several_tagged_lines_are_sorted(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    generator = np.random.default_rng(1)

    def make_record(index):
        lines = [tag.ljust(8, b"\0") + b"x" * generator.integers(1, 25) + b"\n"
                 for tag in (b"NAME", b"STREET", b"CITY", b"NOTE", b"GATE", b"DEPOT")]
        return (b"%020d" % index + b"".join(lines)).ljust(256, b"\0")

    content = b"".join(map(make_record, range(20)))
    tree.storage.write_file("input/a.dat", content)
    with expect_bug():
        cluster.run_client("submit", "--input", tree.get_url("input"), "--output",
                           tree.get_url("output"), "--record-size", 256, "--key", "0:20")
