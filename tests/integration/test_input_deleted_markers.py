"""On a versioned MinIO bucket, a deleted object that hides a prefix is refused."""

import concurrent.futures
import itertools

import pytest

from support.inputs import InputTree
from support.s3_proxy import Reply, insert_s3_proxy

pytestmark = pytest.mark.parametrize("storage", ["s3"], indirect=True)
PAGE_KEY_COUNT = 1000


@pytest.fixture
def tree(cluster):
    storage = cluster.storage
    storage.client.put_bucket_versioning(Bucket=storage.bucket,
                                         VersioningConfiguration={"Status": "Enabled"})
    cluster.start(1)
    return InputTree(cluster)


def delete_versions(storage, path):
    listing = storage.client.list_object_versions(Bucket=storage.bucket, Prefix=path)
    for version in listing["Versions"] + listing["DeleteMarkers"]:
        storage.client.delete_object(Bucket=storage.bucket, Key=version["Key"],
                                     VersionId=version["VersionId"])


@pytest.mark.parametrize("url", ["input", "input/*/*.dat"])
def test_deleted_marker_is_refused_until_its_versions_are_deleted(tree, url):
    paths = ["input/depot a/a.dat", "input/depot b/b.dat"]
    tree.storage.write_file("input/depot b", b"")
    tree.write_files(*paths)
    tree.storage.delete_file("input/depot b")
    tree.check_refusal([url], "input/depot b: this deleted object", "all its versions")
    tree.sort([url], "excluded", paths[:1], ("--exclude", "depot b"))
    delete_versions(tree.storage, "input/depot b")
    tree.sort([url], "output", paths)


def test_deleted_marker_is_found_on_a_later_page(tree):
    tree.write_files("input/a.dat", "input/z/b.dat")
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda index: tree.storage.write_file(f"input/_log {index}", b""),
                          range(PAGE_KEY_COUNT + 1)))
    tree.storage.write_file("input/z", b"")
    tree.storage.delete_file("input/z")
    tree.check_refusal(["input"], "input/z: this deleted object")


def test_other_deleted_objects_are_ignored(tree):
    deleted_paths = ["input/b.dat", "input/b.dat.part", "input/upload.lock", "input/_tmp/x",
                     "plain/scans-1"]
    tree.write_files("input/a.dat", "plain/scans-0", *deleted_paths)
    for path in deleted_paths:
        tree.storage.delete_file(path)
    tree.sort(["input"], "output", ["input/a.dat"])
    tree.sort(["plain"], "plain-output", ["plain/scans-0"])


@pytest.mark.parametrize("is_minio", [True, False])
def test_store_is_recognized_behind_a_proxy_that_replaces_its_name(cluster, minio_server, is_minio):
    def replace_headers(request):
        reply = request.fetch_reply()
        headers = {"server": "nginx", **({} if is_minio else {"x-amz-id-2": "Z" * 76})}
        request.send_reply(Reply(reply.status, reply.body, {**reply.headers, **headers}))

    storage = cluster.storage
    storage.client.put_bucket_versioning(Bucket=storage.bucket,
                                         VersioningConfiguration={"Status": "Enabled"})
    proxy = insert_s3_proxy(cluster, minio_server)
    rule = proxy.add_rule(r"^GET \S*\?versioning", itertools.repeat(replace_headers))
    proxy.add_rule("", itertools.repeat(replace_headers))
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("input/a.dat", "input/depot")
    storage.delete_file("input/depot")
    if is_minio:
        tree.check_refusal(["input"], "input/depot: this deleted object")
    else:
        tree.sort(["input"], "output", ["input/a.dat"])
    assert rule.match_count > 0


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("suffix", ["", "/out"])
def test_marker_hides_no_output_from_a_glob(tree, suffix, is_deleted):
    for name in ("a", "b"):
        tree.write_files(f"{name}.dat")
        tree.sort([f"{name}.dat"], f"sorted/{name}{suffix}", [f"{name}.dat"])
    tree.storage.write_file("sorted/README", b"No output is below this object.")
    tree.storage.write_file("sorted/b", b"")
    if is_deleted:
        tree.storage.delete_file("sorted/b")
    result = tree.cluster.run_command("read", "--strict", tree.get_url(f"sorted/*{suffix}"))
    assert len(result.stdout) == tree.records["a.dat"].nbytes + tree.records["b.dat"].nbytes
    tree.check_refusal([f"sorted/*{suffix}"], "sorted/b: this", options=("--exclude", "README"))
