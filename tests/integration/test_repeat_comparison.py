"""A finished job's command succeeds only if its files and options give the published records."""

import itertools
import json
import os
import shutil

import pytest

from support.inputs import InputTree
from support.namespace import Namespace
from support.s3_proxy import S3Proxy, make_error_action


def drop_capabilities(cluster):
    """Makes file modes apply to the cluster's processes, even if the test runs as root."""
    namespace = cluster.enter_context(Namespace("mount"))
    cluster.prefix = (*namespace.prefix, "setpriv", "--bounding-set=-all", "--inh-caps=-all")


@pytest.mark.parametrize("is_damaged", [False, True])
def test_repeated_merge_compares_an_input_that_was_restored_from_a_copy(cluster, is_damaged):
    cluster.start(1)
    tree, root = InputTree(cluster), cluster.storage.root
    tree.write_files("scans/a.dat")
    tree.sort(["scans"], "night", ["scans/a.dat"])
    job = tree.sort(["night"], "month", ["scans/a.dat"])
    shutil.copytree(root / "night", root / "backup")
    shutil.rmtree(root / "night")
    os.rename(root / "backup", root / "night")
    if is_damaged:
        with open(root / "night/part-00000.dat", "r+b") as file:
            file.write(b"other")
    result = tree.submit(job, expected_status=2 if is_damaged else 0)
    assert (b"input_changed" in result.stdout) == is_damaged


def test_refusal_names_the_error_of_a_file_that_cannot_be_compared(cluster):
    drop_capabilities(cluster)
    cluster.start(1)
    tree, path = InputTree(cluster), cluster.storage.root / "input/b.dat"
    tree.write_files("input/a.dat", "input/b.dat")
    job = tree.sort(["input"], "output", ["input/a.dat", "input/b.dat"])
    path.chmod(0)
    result = tree.submit(job, expected_status=2)
    assert json.loads(result.stdout)["error"]["reason"] == "input_unreadable"
    message = result.stderr
    assert "may have changed" in message and "Permission denied" in message
    path.chmod(0o600)
    tree.submit(job, expected_status=0)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_file_that_vanishes_after_the_listing_is_a_change_like_one_that_is_not_listed(
        cluster, minio_server):
    proxy = cluster.enter_context(S3Proxy(minio_server.address))
    cluster.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{proxy.server_port}"
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("input/a.dat", "input/b.dat")
    job = tree.sort(["input"], "output", ["input/a.dat", "input/b.dat"])
    tree.write_files("input/b.dat")
    # The listing reads the file's head, and the comparison follows.
    rule = proxy.add_rule(r"^GET \S*/input/b\.dat", itertools.chain(
        [lambda request: request.send_reply(request.fetch_reply())],
        itertools.repeat(make_error_action(404, "NoSuchKey"))))
    result = tree.submit(job, expected_status=2)
    assert rule.match_count > 1
    assert json.loads(result.stdout)["error"]["reason"] == "input_changed"


@pytest.mark.parametrize("is_deleted", [False, True])
def test_unreadable_file_hides_no_change_of_another(cluster, is_deleted):
    drop_capabilities(cluster)
    cluster.start(1)
    tree, root = InputTree(cluster), cluster.storage.root
    tree.write_files("input/a.dat", "input/b.dat")
    job = tree.sort(["input"], "output", ["input/a.dat", "input/b.dat"])
    (root / "input/a.dat").chmod(0)
    if is_deleted:
        (root / "input/b.dat").unlink()
    else:
        tree.write_files("input/b.dat")
    result = tree.submit(job, expected_status=2)
    assert json.loads(result.stdout)["error"]["reason"] == "input_changed"


# A repeated command succeeds only if its --duplicate-files gives the published records.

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
