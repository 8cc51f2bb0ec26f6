"""Grown copies that no digest identifies."""

import numpy as np
import pytest

from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug


@mark_known_bug(53)
@pytest.mark.parametrize("growth", ["after_one_record", "at_start"])
def test_grown_copy_is_refused(cluster, growth):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat", record_count=1 if growth == "after_one_record" else 50)
    tree.write_files("added")
    parts = [tree.records["in/a.dat"], tree.records["added"]]
    tree.write_records("in/b.dat", np.vstack(parts[::-1] if growth == "at_start" else parts))
    result = tree.submit(tree.create_job(["in"]), expected_status=None)
    assert result.returncode == 0 or b"input_duplicate" in result.stdout
    with expect_bug():
        assert result.returncode == 1
