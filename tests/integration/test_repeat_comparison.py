"""The command of a finished job is repeated after its files got other versions."""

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
