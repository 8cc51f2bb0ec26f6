"""An open bug: NUL-padded lines are taken for binary records, or the reverse."""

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
    cluster.storage.write_file("input/a.dat", b"".join(
        (b"P%010d" % index).ljust(96, b"\0") + (50, 10)[index % 2].to_bytes(4, "big")
        for index in range(3000)))
    tree = InputTree(cluster)
    result = tree.submit(tree.create_job(["input"]), expected_status=None)
    with expect_bug():
        assert result.returncode == 0, result.stderr
