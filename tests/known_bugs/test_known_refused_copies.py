"""An open bug: a late job that refused its only file stays failed after the file's removal."""

import json

import numpy as np

from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until


@mark_known_bug(135)
def test_removal_of_a_refused_late_copy_leaves_no_unfinished_output(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat", "added")
    tree.sort(["in"], "sorted/01", ["in/a.dat"])
    tree.write_records("in/b.dat", np.vstack([tree.records["added"], tree.records["in/a.dat"]]))
    job = tree.create_job(["in"], "sorted/01-late-1",
                          options=["--exclude-sorted", tree.get_url("sorted/01")])
    job_id = json.loads(tree.submit(job, expected_status=1).stdout)["job_id"]
    tree.storage.delete_file("in/b.dat")
    assert b"all_sorted" in tree.submit(job, expected_status=2).stdout
    state = cluster.get_status(job_id)["state"]
    cluster.run_client("cancel", job_id)
    wait_until(lambda: not cluster.run_command("read", tree.get_url("sorted/*")).stderr,
               "the deletion of the staging directory")
    tree.sort(["sorted/*"], "month", ["in/a.dat"])
    with expect_bug():
        assert state == "cancelled"
