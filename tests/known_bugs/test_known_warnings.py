"""Warnings about missing files that a merged read drops."""

import pytest

from support.checker import read_manifest
from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug
from support.outputs import serialize_manifest
from support.reader_warnings import list_warnings

pytestmark = pytest.mark.usefixtures("storage_environment")


@mark_known_bug(59)
def test_clock_step_does_not_hide_a_file_whose_url_an_earlier_job_named(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("inbox/b.dat")
    earlier = tree.sort(["inbox/b.dat"], "earlier", ["inbox/b.dat"])
    tree.write_files("inbox/a.dat")
    tree.storage.write_file("inbox/b.dat", b"bad")
    tree.sort(["inbox"], "later", ["inbox/a.dat"], ["--max-bad-files", 1])
    urls = [tree.get_url("earlier"), tree.get_url("later")]
    [warning] = list_warnings(cluster, *urls)
    assert "inbox/b.dat" in warning

    tree.storage.write_file("earlier/_manifest.json", serialize_manifest(
        {**read_manifest(earlier), "submit_time": "2100-01-01T00:00:00.000Z"}))
    warnings = list_warnings(cluster, *urls)
    with expect_bug():
        assert warnings == [warning]
