"""A job reads each intended file exactly once, or is refused, however the files are named."""

import itertools
import json
import os
import re
import urllib.parse

import pytest

from support.checker import check_output
from support.gated_job import GatedJob
from support.checksum_files import write_checksum_file
from support.datasets import Dataset
from support.inputs import InputTree, read_input_list
from support.namespace import Namespace
from support.nights import DAYS
from support.s3_proxy import Reply, S3Proxy, make_error_action

JOB_ID = "0123456789abcdef"
FLAT_LISTING_PATTERN = r"^GET .*prefix=flat%2F[&\n]"
OTHER_PAGE_COUNT = 22
only_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


@pytest.fixture
def proxy(cluster, minio_server):
    created = cluster.enter_context(S3Proxy(minio_server.address))
    cluster.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{created.server_port}"
    return created


def test_glob_refuses_what_a_directory_or_a_name_refuses(tree):
    tree.write_files("in/a.dat", "depots/a/2027/a.dat", "fifo/a.dat", "mounts/a/a.dat")
    tree.create_link("in/b.dat", "unmounted/b.dat")
    tree.create_link("depots/b", "unmounted/b")
    tree.create_link("depots/c/2027", "unmounted/2027")
    os.mkfifo(tree.storage.root / "fifo/b.dat")
    (tree.storage.root / "mounts/b").mkdir()
    for url in ("in", "in/*.dat", "i?/[ab].dat"):
        tree.check_refusal([url], tree.get_url("in/b.dat"), "broken symbolic link")
    for url in ("depots", "depots/*/2027", "depots/*/2027/*.dat", "depots/*/*/a.dat"):
        tree.check_refusal([url], "2 problems", tree.get_url("depots/b"),
                           tree.get_url("depots/c/2027"))
    tree.check_refusal(["fifo/*"], tree.get_url("fifo/b.dat"), "not a regular file")
    tree.check_refusal(["mounts/a", "mounts/b"], tree.get_url("mounts/b"), "matches no file")
    tree.sort(["in/*.dat", "mounts/*"], "output", ["in/a.dat", "mounts/a/a.dat"],
              ["--exclude", "b.dat", "--exclude", "b"])


@pytest.mark.all_storages
def test_file_named_like_the_glob_does_not_hide_the_matches(tree):
    tree.write_files("in/a.dat", "in/b[1].dat", "in/b1.dat")
    tree.storage.write_file("in/*.dat", b"")
    tree.check_refusal(["in/*.dat"], "both a name and a pattern")
    tree.sort(["in/b[1].dat"], "output", ["in/b[1].dat"])


@only_s3
def test_object_that_hides_a_prefix_from_the_listing_is_refused(tree):
    tree.write_files("in/depot-a/a.dat", "in/depot-b/b.dat", "flagged/a.dat")
    tree.storage.write_file("in/depot-b", b"")
    assert tree.storage.list_files("in/depot-b") == []
    for inputs in (["in/depot-a/", "in/depot-b/"], ["in/depot-a", "in/depot-b"], ["in"], ["in/*"],
                   ["in/depot-*/*.dat"]):
        tree.check_refusal(inputs, f"input={tree.get_url('in/depot-b')}:", "MinIO")
    tree.write_files("in/depot-b")
    tree.check_refusal(["in/depot-a/", "in/depot-b/"], "matches no file")
    tree.storage.delete_file("in/depot-b")
    for path in ("flagged/READY", "in/empty.dat"):
        tree.storage.write_file(path, b"")
    tree.check_refusal(["in", "flagged"], "flagged/READY", "--include")
    tree.sort(["in", "flagged"], "output",
              ["in/depot-a/a.dat", "in/depot-b/b.dat", "flagged/a.dat"], ["--include", "READY"])


@only_s3
@pytest.mark.parametrize("record_count", [0, 50])
def test_object_without_an_extension_among_data_files_may_hide_a_prefix(tree, record_count):
    tree.write_files("in/a.dat", "in/depot-b/b.dat")
    tree.write_files("in/depot-b", record_count=record_count)
    assert tree.storage.list_files("in/depot-b") == []
    for url in ("in", "in/*"):
        tree.check_refusal([url], f"input={tree.get_url('in/depot-b')}:", "MinIO")
    tree.sort(["in"], "output", ["in/a.dat", "in/depot-b"], ["--include", "depot-b"])


def test_empty_directory_of_a_glob_and_tmp_within_a_name_are_accepted(tree):
    paths = ["in/open/20270301.TMP.dat", "in/open/a.dat"]
    tree.write_files(*paths)
    (tree.storage.root / "in/closed").mkdir()
    tree.sort(["in/*"], "output", paths)


@pytest.mark.all_storages
def test_many_subdirectories_keep_their_order_and_their_checks(tree):
    """POSIX directories are read concurrently, in batches of 256."""
    paths = [f"scans/{index:03}/{name}" for index in range(300) for name in ("a.dat", "b/c.dat")]
    tree.write_files(*paths, "scans/280.tmp/a.dat", record_count=2)
    tree.check_refusal(["scans"], "280.tmp")
    tree.sort(["scans"], "output", [path for path in paths if "/270/" not in path],
              ["--exclude", "270", "--exclude", "*.tmp"])


def test_include_overrides_a_name_or_a_signature_but_not_an_exclusion(tree, tmp_path):
    paths = ["in/a.dat", "in/depot.br", "in/old.bak/a.dat", "in/scans.pending", "in/z.dat"]
    tree.write_files(*paths, "in/b.pending")
    tree.records["in/z.dat"][0, :10] = list(b"BZh91AY&SY")
    tree.write_records("in/z.dat", tree.records["in/z.dat"])
    tree.check_refusal(["in"], "5 problems", "--include", "depot.br", "old.bak", "bzip2")
    (tmp_path / "job.toml").write_text(
        'include = ["*.br", "*.pending", "old.bak", "z.dat"]\nexclude = ["b.*"]')
    tree.sort(["in"], "output", paths, ["--config", tmp_path / "job.toml"])
    tree.cluster.run_command("verify", tree.get_url("output"), "--input", tree.get_url("in"))


@only_s3
def test_object_does_not_hide_the_listed_prefix_of_its_name(cluster, proxy):
    """The proxy adds the object, since Amazon S3 lists both and MinIO cannot."""
    size_bytes = 0

    def add_listed_object(request):
        reply = request.fetch_reply()
        entry = f"<Contents><Key>in/b</Key><Size>{size_bytes}</Size><ETag>1</ETag></Contents>"
        reply.body = reply.body.replace(b"<IsTruncated>", f"{entry}<IsTruncated>".encode())
        reply.headers["content-length"] = len(reply.body)
        request.send_reply(reply)

    proxy.add_rule(r"^GET .*prefix=in%2Fb?[&\n]", itertools.repeat(add_listed_object))
    proxy.add_rule(r"^HEAD .*/in/b\n", itertools.repeat(lambda request: request.send_reply(
        Reply(200, b"", {"content-length": size_bytes, "etag": "1"}))))
    cluster.start(1)
    tree = InputTree(cluster)
    paths = ["in/a/a.dat", "in/b/b.dat"]
    tree.write_files(*paths)
    for index, inputs in enumerate((["in/a/", "in/b/"], ["in/a", "in/b"], ["in"], ["in/*/*"])):
        tree.sort(inputs, f"output-{index}", paths)
    size_bytes = 100
    tree.check_refusal(["in/b"], "both an object and a prefix")
    tree.sort(["in/a/", "in/b/"], "output", paths)


@pytest.mark.all_storages
def test_unfinished_output_in_the_input_is_refused(tree):
    tree.write_files("sorted/a/a.dat", f"sorted/b/_data/{JOB_ID}/part-00000-1.dat",
                     f"staged/.b.rangesort-{JOB_ID}/part-00000-1.dat", "staged/a/a.dat",
                     "copy/part-00000.dat", "other/_data/notes/a.txt", "other/a.dat")
    tree.storage.write_file("copy/_inputs.json", b"{}")
    for inputs in (["sorted"], ["sorted/*"], ["sorted/a", "sorted/b"], ["sorted/*/*"]):
        tree.check_refusal(inputs, f"input={tree.get_url('sorted/b')}:", "unfinished")
    tree.check_refusal(["staged"], f"input={tree.get_url('staged/b')}:", "unfinished")
    tree.check_refusal([f"sorted/b/_data/{JOB_ID}"], "no manifest lists")
    tree.check_refusal(["copy"], "without its manifest")
    tree.check_refusal(["other"], "the name _data is hidden")
    tree.sort(["sorted", "staged", "other"], "output",
              ["sorted/a/a.dat", "staged/a/a.dat", "other/a.dat"],
              ["--exclude", "b", "--exclude", "notes"])


@pytest.mark.all_storages
def test_refusal_lists_all_temporary_and_backup_files(tree):
    names = ["b.dat.bak", "b.dat~", "b.dat.incomplete", "b.dat.uploading", "b.dat.tmp.1234",
             "part-1.inprogress.a81f", "b.dat.TMP", "b.dat.part.2291", "b.dat.orig"]
    data_paths = [f"in/{name}" for name in ("a.part1.dat", "b.dat", "c.temp.dat", "d.tmpl")]
    tree.write_files(*(f"in/{name}" for name in names), "in/depot.bak/a.dat", *data_paths)
    tree.check_refusal(["in"], f"{len(names) + 1} problems", "--exclude", "in/depot.bak:",
                       *(f"{tree.get_url('in')}/{name}:" for name in names))
    tree.write_files(*(f"many/{index}.tmp" for index in range(50)), record_count=1)
    message = tree.check_refusal(["many"], "50 problems", "30 more")
    assert message.count("input=") == 20
    tree.sort(["in"], "output", data_paths,
              ["--exclude", "b.dat?*", "--exclude", "*.inprogress.*", "--exclude", "*.bak/"])


@pytest.mark.all_storages
def test_excluded_files_are_reported_recorded_and_not_late(tree, tmp_path):
    tree.write_files("in/a.dat", "in/b/a.dat", "in/c/a.dat")
    tree.storage.write_file("in/a.dat.md5", b"not records")
    tree.storage.write_file("in/_SUCCESS", b"")
    (tmp_path / "job.toml").write_text('exclude = ["*.md5", "b/*.dat"]\nrecord_terminator = "none"')
    job = tree.sort(["in"], "output", ["in/a.dat", "in/c/a.dat"],
                    ["--config", tmp_path / "job.toml"])
    assert f"skipped {tree.get_url('in/a.dat.md5')}: it matches" in tree.last_result.stderr
    assert json.loads(tree.last_result.stdout)["late_files"] == []
    assert read_input_list(job)["skipped_files"] == [
        {"url": tree.get_url(path), "reason": reason} for path, reason in
        [("in/_SUCCESS", "hidden"), ("in/a.dat.md5", "excluded"), ("in/b/a.dat", "excluded")]]
    tree.cluster.run_command("verify", tree.get_url("output"), "--input", tree.get_url("in"))


def test_exclusions_identify_a_job_by_their_effect(tree):
    tree.write_files("in/a.dat", "in/b.dat", "in/c.dat")
    job = tree.sort(["in"], "output", ["in/a.dat", "in/b.dat"], ["--exclude", "c.dat"])
    for options in (["--exclude", "c*"], ["--exclude", "c.dat", "--exclude", "*.md5"]):
        assert "already finished" in tree.submit(job.replace(options=options), 0).stderr
    for options in ([], ["--exclude", "c.dat", "--exclude", "b.dat"]):
        assert "other exclusions" in tree.submit(job.replace(options=options), 2).stderr
    options = ["--exclude", "c.dat", "--record-terminator", "lf"]
    assert "header, trailer, terminator" in tree.submit(job.replace(options=options), 2).stderr
    check_output(job, is_cleaned_up=False)


def test_unrelated_unfinished_upload_does_not_prevent_resuming(cluster):
    gated = GatedJob(cluster)
    [worker] = cluster.start(1, faults="output.create=enospc@1+")
    assert gated.run_to_failure()["code"] == "output_unwritable"
    cluster.storage.write_file("input/other.dat.part", b"123")
    worker.restart()
    assert gated.resume_to_success()["late_files"] == [
        cluster.storage.get_url("input/other.dat.part")]


def test_hidden_directories_are_skipped_without_being_read(cluster):
    tree = InputTree(cluster)
    tree.write_files("in/a.dat", "in/lost+found/#12", "in/.snapshot/hourly/a.dat")
    (cluster.storage.root / "in/lost+found").chmod(0)
    trace_path = cluster.directory / "trace"
    # Without capabilities, even root cannot read the directory.
    namespace = cluster.enter_context(Namespace("mount"))
    cluster.prefix = (*namespace.prefix, "setpriv", "--bounding-set=-all", "--inh-caps=-all",
                      "strace", "--follow-forks", "--trace=%file", f"--output={trace_path}")
    job = tree.create_job(["in"], paths=["in/a.dat"])
    try:
        result = cluster.run_command("sort", *job.get_options(), "--workers", 1)
    finally:
        (cluster.storage.root / "in/lost+found").chmod(0o700)
    check_output(job)
    assert f"skipped {tree.get_url('in/lost+found')}" in result.stderr
    trace = trace_path.read_text()
    assert "in/a.dat" in trace and ".snapshot/" not in trace


@only_s3
def test_prefix_needs_no_access_to_the_key_of_its_name(cluster, proxy):
    denial = itertools.repeat(make_error_action(403, "AccessDenied"))
    key_rule = proxy.add_rule(r"^(HEAD|GET) /[^/]*/scans\n", denial)
    proxy.add_rule(r"^GET .*prefix=scans[&\n]", denial)
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("scans/a.dat")
    tree.sort(["scans/"], "output", ["scans/a.dat"])
    tree.sort(["scans"], "other", ["scans/a.dat"])
    assert key_rule.match_count == 0


@only_s3
@pytest.mark.parametrize("glob", ["archive/a/2027-03-08*", "archive/*/2027-03-08*"])
def test_glob_lists_only_the_subdirectories_that_can_match(cluster, proxy, glob):
    listings = []

    def record_listing(request):
        reply = request.fetch_reply()
        listings.append(urllib.parse.unquote(reply.body.decode()))
        request.send_reply(reply)

    proxy.add_rule(r"^GET .*prefix=archive", itertools.repeat(record_listing))
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("archive/a/2027-03-07/a.dat", "archive/a/2027-03-08.dat",
                     "archive/a/2027-03-08/b.dat", "archive/b/2027-03-09/a.dat")
    tree.sort([glob], "output", ["archive/a/2027-03-08.dat", "archive/a/2027-03-08/b.dat"])
    assert set(re.findall(r"(2027-03-\d\d)/\w", "".join(listings))) == {"2027-03-08"}


@only_s3
def test_forbidden_directory_is_searched_for_usual_checksum_files(cluster, proxy):
    rule = proxy.add_rule(FLAT_LISTING_PATTERN,
                          itertools.repeat(make_error_action(403, "AccessDenied")))
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("flat/scans-a.dat")
    write_checksum_file(tree.storage, "flat/SHA256SUMS", "scans-a.dat")
    tree.sort(["flat/scans-*.dat"], "output", ["flat/scans-a.dat"], ["--require-checksums"])
    assert 0 < rule.match_count <= 3


def add_other_keys(proxy):
    """Puts OTHER_PAGE_COUNT pages of other names before the real keys of `flat/`."""
    def list_page(request):
        token = re.search(r"continuation-token=page-(\d+)", request.path)
        index = int(token[1]) if token else 0
        if index == OTHER_PAGE_COUNT:
            return request.send_reply(real_replies[-1])
        if index == 0:
            real_replies.append(request.fetch_reply())
        keys = "".join(f"<Contents><Key>flat/old-{index:06}-{key:03}.dat</Key><Size>100</Size>"
                       "<ETag>1</ETag></Contents>" for key in range(1000))
        request.send_reply(Reply(200, (
            "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>"
            f"page-{index + 1}</NextContinuationToken>{keys}</ListBucketResult>").encode()))

    real_replies = []
    proxy.add_rule(FLAT_LISTING_PATTERN, itertools.repeat(list_page))
    return real_replies


@only_s3
def test_checksum_file_of_any_name_is_found_among_many_other_names(cluster, proxy):
    add_other_keys(proxy)
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("flat/scans-a.dat")
    write_checksum_file(tree.storage, "flat/upload.sha256", "scans-a.dat")
    tree.sort(["flat/scans-*.dat"], "output", ["flat/scans-a.dat"], ["--require-checksums"])
    tree.write_records("flat/scans-a.dat", tree.records["flat/scans-a.dat"][:-1])
    result = tree.submit(tree.create_job(["flat/scans-*.dat"], "cut"), expected_status=1)
    assert "sha256" in json.loads(result.stdout)["error"]["message"]


@only_s3
def test_sync_searches_a_large_directory_once_for_all_partitions(cluster, proxy):
    listings = add_other_keys(proxy)
    dataset = Dataset(cluster, input_directory="flat")
    names = [f"scans-{day}-a.dat" for day in DAYS[:3]]
    for name in names:
        dataset.deliver_file(name)
    write_checksum_file(cluster.storage, "flat/upload.sha256", *names[:2])
    write_checksum_file(cluster.storage, f"flat/{names[2]}.sha256", names[2])
    result = cluster.run_command(
        "dataset", "sync", "--input", dataset.get_file_url("scans-{date}-*.dat"), "--output",
        dataset.url, "--key", "0:8", "--require-checksums", "--dry-run", "--json")
    assert [(partition["action"], partition["file_count"])
            for partition in json.loads(result.stdout)["partitions"]] == [("sort", 1)] * 3
    assert len(listings) <= 2  # One may look for the partitions.
