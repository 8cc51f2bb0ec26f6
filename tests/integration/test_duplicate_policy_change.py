"""A repeated command succeeds only if its --duplicate-files gives the published records."""

import pytest

from support.inputs import InputTree

POLICIES = ["refuse", "skip", "keep"]


@pytest.mark.parametrize("has_copy", [False, True])
@pytest.mark.parametrize("first_policy", ["skip", "keep"])
def test_other_policy_is_refused_if_it_changes_the_records(cluster, first_policy, has_copy):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    if has_copy:
        tree.storage.write_file("in/b.dat", tree.storage.read_file("in/a.dat"))
    copy_count = 2 if has_copy and first_policy == "keep" else 1
    job = tree.sort(["in"], "day", ["in/a.dat"] * copy_count, ["--duplicate-files", first_policy])
    for policy in POLICIES:
        options = [policy if option == first_policy else option for option in job.options]
        is_refused = has_copy and policy != first_policy
        result = tree.submit(job.replace(options=options), expected_status=2 if is_refused else 0)
        assert ("--duplicate-files" in result.stderr) == is_refused


def test_merge_that_kept_duplicates_is_no_success_without_that_policy(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    for name in ("first", "second"):
        plain_job = tree.sort(["in"], name, ["in/a.dat"])
    job = tree.sort(["first", "second"], "month", ["in/a.dat"] * 2, ["--duplicate-files", "keep"])
    result = tree.submit(job.replace(options=plain_job.options), expected_status=2)
    assert "--duplicate-files" in result.stderr
