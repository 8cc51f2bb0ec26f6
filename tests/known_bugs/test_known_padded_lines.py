"""An open bug: NUL-padded lines of irregular sizes are taken for binary records."""

from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug


@mark_known_bug(52)
def test_padded_lines_of_irregular_sizes_are_refused(cluster):
    cluster.start(1)
    content = b"".join((b"%010dAMS\0\0\0" % index).ljust(95 + index % 9, b"x") + b"\n"
                       for index in range(900))
    assert len(content) % 100 == 0
    cluster.storage.write_file("input/a.dat", content)
    tree = InputTree(cluster)
    result = tree.submit(tree.create_job(["input"]), expected_status=None)
    with expect_bug():
        assert result.returncode != 0
