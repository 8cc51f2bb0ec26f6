"""A copy that the samples of a digest cannot show."""

import numpy as np

from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug


@mark_known_bug(792)
def test_small_original_in_the_middle_of_a_much_larger_file_is_refused(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    tree.write_files("before", "after", record_count=50_000)
    tree.write_records("in/b.dat",
                       np.vstack([tree.records[name] for name in ("before", "in/a.dat", "after")]))
    result = tree.submit(tree.create_job(["in"]), expected_status=None)
    assert result.returncode == 0 or b"input_duplicate" in result.stdout
    with expect_bug():
        assert result.returncode == 1
