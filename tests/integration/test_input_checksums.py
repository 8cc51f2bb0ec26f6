"""Files are verified against the checksum files beside them, which are never sorted."""

import concurrent.futures
import hashlib
import json
import os
import struct
import subprocess
import zlib

import pytest

from support.checker import check_no_output, check_output
from support.checksum_files import format_checksums, write_checksum_file
from support.compressors import COMPRESSORS
from support.gated_job import GatedJob
from support.inputs import InputTree, read_input_list
from support.records import make_records

# Several maps share a raw or seekable file of this size.
DIVIDED_RECORD_COUNT = 300_000
MISMATCH = "in its checksum file"


@pytest.fixture
def tree(cluster):
    cluster.start(2)
    return InputTree(cluster)


def run_to_failure(tree, job):
    """Returns the error, whether the listing or a map finds it."""
    result = tree.submit(job, expected_status=None)
    assert result.returncode in (1, 2)
    check_no_output(job)
    return json.loads(result.stdout)["error"]


@pytest.mark.all_storages
def test_sidecar_of_one_record_size_is_verified_and_not_sorted(tree):
    name = "scans-2027-03-01-depot-a-0001.dat"
    tree.write_files(f"in/{name}")
    write_checksum_file(tree.storage, f"in/{name}.sha256", name)
    assert len(tree.storage.read_file(f"in/{name}.sha256")) == 100
    job = tree.sort(["in"], "output", [f"in/{name}"], ["--require-checksums", "--include", "*"])
    input_list = read_input_list(job)
    assert input_list["files"][0]["sha256"] == hashlib.sha256(job.records).hexdigest()
    assert input_list["skipped_files"] == [
        {"url": tree.get_url(f"in/{name}.sha256"), "reason": "checksums"}]
    assert json.loads(tree.last_result.stdout)["late_files"] == []
    tree.cluster.run_command("verify", tree.get_url("output"), "--input", tree.get_url("in"))
    assert "already finished" in tree.submit(job, expected_status=0).stderr


@pytest.mark.parametrize("command", [
    "sha256sum * > SHA256SUMS", "sha256sum --tag *.dat > all.sha256", "md5sum -b *.dat > MD5SUMS",
    "sha512sum -z *.dat > SHA512SUMS", 'sha1sum "$PWD"/*.dat > sha1sums.txt',
    "cd .. && md5sum in/*.dat > in/x.md5", "find . -type f -exec sha256sum {} + > SHA256SUMS",
    'for name in *.dat; do sha256sum < "$name" > "$name.sha256"; done',
    'for name in *.dat; do sha1sum < "$name" > ".$name.sha1"; done',
    'for name in *.dat; do sha256sum < "$name" > ".$name.sha256"; done',
    "sha256sum *.dat > _checksums.sha256",
    'md5sum a*.dat > MD5SUMS && md5sum "$PWD"/z.dat >> MD5SUMS',
    'for name in *.dat; do md5sum < "$name" | cut -c-32 > "${name%.dat}.md5"; done'])
def test_checksum_files_of_real_programs_are_applied(tree, command):
    paths = ["in/a b\\c\n.dat", "in/z.dat"]
    tree.write_files(*paths)
    tree.storage.write_file("in/_SUCCESS", b"{}")
    subprocess.run(["sh", "-c", command], cwd=tree.storage.root / "in", check=True)
    tree.sort(["in"], "output", paths, ["--require-checksums"])
    tree.write_files(paths[1])
    error = run_to_failure(tree, tree.create_job(["in"], "damaged"))
    assert error["path"] == tree.get_url(paths[1]) and MISMATCH in error["message"]


@pytest.mark.parametrize("name, record_count", [
    ("raw.dat", 50), ("gzip.gz", 50), ("raw.dat", DIVIDED_RECORD_COUNT),
    ("seekable.zst", DIVIDED_RECORD_COUNT), ("raw.dat", 0)])
def test_every_stored_byte_is_hashed(tree, name, record_count):
    path, options = f"in/{name}", ["--header-bytes", 7, "--trailer-bytes", 100]
    tree.records[path] = make_records(record_count)
    tree.write_files("in/z.dat")
    tree.storage.write_file("in/z.dat", bytes(7) + tree.records["in/z.dat"].tobytes() + bytes(100))
    content = b"header\n" + tree.records[path].tobytes() + b"T" * 100
    tree.storage.write_file(path, COMPRESSORS[name](content))
    write_checksum_file(tree.storage, "in/SHA256SUMS", name)
    tree.sort(["in"], "output", [path, "in/z.dat"], options)
    map_count = json.loads(tree.last_result.stdout)["maps"]["total"]
    assert (map_count > 2) == (record_count == DIVIDED_RECORD_COUNT)
    for offset in (0, len(content) * 3 // 4, len(content) - 1):
        damaged_content = bytearray(content)
        damaged_content[offset] ^= 1
        tree.storage.write_file(path, COMPRESSORS[name](bytes(damaged_content)))
        error = run_to_failure(tree, tree.create_job(["in"], f"damaged-{offset}", options=options))
        assert error["path"] == tree.get_url(path) and MISMATCH in error["message"]


def test_each_of_several_checksums_of_a_file_counts(tree):
    tree.write_files("in/a.dat")
    write_checksum_file(tree.storage, "in/SHA256SUMS", "a.dat")
    tree.storage.write_file("in/MD5SUMS", format_checksums({"a.dat": b"other"}, "md5"))
    job = tree.create_job(["in"], paths=["in/a.dat"])
    assert "md5=" in run_to_failure(tree, job)["message"]
    tree.storage.delete_file("in/MD5SUMS")
    tree.submit(job, expected_status=0)
    check_output(job, is_cleaned_up=False)


@pytest.mark.all_storages
def test_missing_mismatching_and_unlisted_files_are_bad_files(tree):
    tree.write_files(*(f"in/{name}.dat" for name in "abcde"))
    write_checksum_file(tree.storage, "in/SHA256SUMS", "a.dat", "b.dat", "c.dat", "d.dat")
    tree.storage.delete_file("in/b.dat")
    tree.write_files("in/c.dat")
    tree.storage.write_file("in/d.dat", b"")
    tree.storage.write_file("in/x.md5", b"not a hash\n")
    tree.check_refusal(["in"], "b.dat: is missing", "d.dat: sha256=", "x.md5: the checksum file",
                       "e.dat: no checksum file lists it", options=["--require-checksums"])
    tree.sort(["in"], "output", ["in/a.dat", "in/e.dat"], ["--max-bad-files", 4])
    status = json.loads(tree.last_result.stdout)
    assert sorted(entry["url"] for entry in status["omitted_files"]) == [
        tree.get_url(f"in/{name}") for name in ("b.dat", "c.dat", "d.dat", "x.md5")]
    assert status["late_files"] == []
    tree.sort(["in"], "excluded", ["in/a.dat", "in/e.dat"],
              ["--exclude", "[bcd].dat", "--exclude", "*.md5"])


@pytest.mark.all_storages
@pytest.mark.parametrize("checksum_path", [
    "in/SHA256SUMS", "in/depot/scans-a.dat.sha256", "in/depot/sha256sums.txt",
    "in/depot/checksums.sha256", "in/depot/delivery.sha256", "in/depot/scans.sha256"])
def test_checksum_files_apply_to_globs_and_named_files(tree, checksum_path):
    path = "in/depot/scans-a.dat"
    tree.write_files(path)
    name = path[checksum_path.rindex("/") + 1:]
    contents = {name: b"other"}
    if "SUMS" in checksum_path:
        contents["depot/unselected.dat"] = b"absent"
    tree.storage.write_file(checksum_path, format_checksums(contents))
    inputs = [["in/*/scans-*.dat"], [path, checksum_path], *([[path]] * (len(contents) == 1))]
    for index, urls in enumerate(inputs):
        error = run_to_failure(tree, tree.create_job(urls, f"output-{index}"))
        assert MISMATCH in error["message"] and "unselected" not in error["message"]


@pytest.mark.all_storages
def test_checksum_file_applies_in_every_directory_that_a_glob_passes(tree):
    tree.write_files("in/depot/scans/a.dat")
    tree.storage.write_file("in/depot/delivery.md5",
                            format_checksums({"scans/a.dat": b"other"}, "md5"))
    assert MISMATCH in run_to_failure(tree, tree.create_job(["in/*/scans/*.dat"]))["message"]


@pytest.mark.all_storages
def test_checksum_files_of_other_deliveries_have_no_effect(tree):
    tree.write_files("in/scans-1-a.dat", "in/scans-2-a.dat", "in/image.iso")
    write_checksum_file(tree.storage, "in/delivery-1.sha256", "scans-1-a.dat")
    tree.storage.write_file("in/delivery-2.sha256", format_checksums(
        {"scans-2-a.dat": b"other", "scans-2-b.dat": b"absent"}))
    tree.storage.write_file("in/image.iso.md5", b"not a hash\n")
    job = tree.sort(["in/scans-1-*.dat"], "output", ["in/scans-1-a.dat"], ["--require-checksums"])
    assert read_input_list(job)["skipped_files"] == [
        {"url": tree.get_url("in/delivery-1.sha256"), "reason": "checksums"}]


@pytest.mark.parametrize("record_count", [50, DIVIDED_RECORD_COUNT])
@pytest.mark.parametrize("is_earlier_one_present", [False, True])
def test_checksum_file_that_arrives_or_changes_after_a_preparation_counts(
        tree, record_count, is_earlier_one_present):
    tree.write_files("in/a.dat", record_count=record_count)
    if is_earlier_one_present:
        write_checksum_file(tree.storage, "in/SHA256SUMS", "a.dat")
    job = tree.create_job(["in"], paths=["in/a.dat"])
    prepared = tree.cluster.run_job(job.replace(options=("--prepare",)))
    tree.storage.write_file("in/SHA256SUMS", format_checksums({"a.dat": b"other"}))
    assert MISMATCH in run_to_failure(tree, job)["message"]
    write_checksum_file(tree.storage, "in/SHA256SUMS", "a.dat")
    status = tree.cluster.run_job(job)
    check_output(job, is_cleaned_up=False)
    assert status["job_id"] == prepared["job_id"]
    # Only the map of the file's start is repeated.
    assert status["maps"]["attempts"] <= prepared["maps"]["attempts"] + 2


@pytest.mark.parametrize("name, record_count", [("a.dat", DIVIDED_RECORD_COUNT), ("a.dat.gz", 50)])
def test_verify_applies_a_checksum_file_that_arrives_after_the_job(tree, name, record_count):
    tree.write_files(f"in/{name}", record_count=record_count)
    tree.sort(["in"], "output", [f"in/{name}"])
    arguments = ("verify", tree.get_url("output"), "--input", tree.get_url("in"))
    write_checksum_file(tree.storage, "in/SHA256SUMS", name)
    tree.cluster.run_command(*arguments)
    tree.storage.write_file("in/SHA256SUMS", format_checksums({name: b"other"}))
    result = tree.cluster.run_command(*arguments, expected_status=1)
    assert MISMATCH in result.stdout.decode() + result.stderr


def test_checksum_file_that_arrives_during_the_maps_counts(cluster):
    gated = GatedJob(cluster, point="map.start", first_occurrence=1)
    gated.add_workers(1)
    gated.run_to_gate()
    cluster.storage.write_file("input/scans-000001.dat.md5", b"0" * 32)
    assert MISMATCH in gated.run_to_failure()["message"]


def test_corrected_checksum_file_returns_an_omitted_file_to_a_job_with_ranges(cluster):
    gated = GatedJob(cluster)
    gated.job = gated.job.replace(options=(*gated.job.options, "--max-bad-files", 1))
    cluster.storage.write_file("input/scans-000001.dat.md5", b"0" * 32)
    [worker] = cluster.start(1, faults="output.create=enospc@3+")
    gated.submit()
    assert gated.run_to_failure()["code"] == "output_unwritable"
    assert cluster.get_status(gated.job_id)["bad_files"]
    write_checksum_file(cluster.storage, "input/scans-000001.dat.md5", "scans-000001.dat",
                        algorithm="md5")
    worker.restart()
    assert gated.resume_to_success()["omitted_files"] == []


def test_hash_that_names_no_file_is_refused(tree):
    tree.write_files("in/a.dat")
    tree.storage.write_file("in/MD5SUMS", b"0" * 32 + b"  -\n")
    tree.check_refusal(["in"], "MD5SUMS: the checksum file is invalid: a hash has no file name")


def test_valid_lines_count_if_their_checksum_file_is_omitted(tree):
    tree.write_files("in/a.dat", "in/b.dat")
    tree.storage.write_file("in/SHA256SUMS", b"total 1\n" + format_checksums({"b.dat": b"other"}))
    tree.sort(["in"], "output", ["in/a.dat"], ["--max-bad-files", 2])


@pytest.mark.all_storages
def test_checksum_file_that_can_verify_nothing_is_refused(tree):
    tree.write_files("in/a.dat", "in/other.bin")
    for index, (path, content, message) in enumerate([
            ("in/a.dat.sha256", b"", "it has no hash"), ("in/SHA256SUMS", b"\n", "it has no hash"),
            ("in/SHA256SUMS", format_checksums({"a.d": b""}), "a.d does not exist"),
            ("in/b.dat.sha256", format_checksums({"export/b.dat": b""}), "in/b.dat: is missing")]):
        tree.storage.write_file(path, content)
        tree.check_refusal(["in/*.dat"], message, output=f"refused-{index}")
        tree.storage.delete_file(path)
    tree.storage.write_file("in/depot-without-scans.sha256", b"")
    write_checksum_file(tree.storage, "in/SHA256SUMS", "other.bin")
    tree.sort(["in/*.dat"], "output", ["in/a.dat"])


def test_file_named_like_a_checksum_file_is_sorted_on_request(tree):
    tree.write_files("in/a.md5")
    tree.check_refusal(["in"], "a.md5: the checksum file is invalid")
    tree.sort(["in"], "output", ["in/a.md5"], ["--include", "*.md5"])


def cut_file(tree, path):
    tree.storage.write_file(path, tree.records[path][:20].tobytes())


@pytest.mark.all_storages
@pytest.mark.parametrize("checksum_path, prefix", [
    ("all/SHA256SUMS", "night/a/"), ("all/all.sha256", "night/a/"), ("all/night/a.sha256", "a/"),
    ("all/night/a.sha256", "")])
@pytest.mark.parametrize("input_path", ["all/night/a", "all/night/a/*.dat", "all/night/a/1.dat"])
def test_checksum_file_above_the_input_is_applied(tree, checksum_path, prefix, input_path):
    tree.write_files("all/night/a/1.dat")
    tree.storage.write_file(checksum_path, format_checksums(
        {f"{prefix}1.dat": tree.records["all/night/a/1.dat"].tobytes()}))
    tree.sort([input_path], "output", ["all/night/a/1.dat"], ["--require-checksums"])
    cut_file(tree, "all/night/a/1.dat")
    assert MISMATCH in run_to_failure(tree, tree.create_job([input_path], "cut"))["message"]


@pytest.mark.all_storages
def test_checksum_files_of_other_files_above_the_input_have_no_effect(tree):
    tree.write_files("all/a/1.dat")
    tree.storage.write_file("all/SHA256SUMS", format_checksums({"backup/a/1.dat": b"other"}))
    tree.storage.write_file("all/MD5SUMS", b"not a list of hashes\n")
    tree.storage.write_file("all/a.sha1", hashlib.sha1(b"an archive").hexdigest().encode())
    tree.storage.write_file("all/a.md5", format_checksums({"a.tar": b"an archive"}, "md5"))
    job = tree.sort(["all/a"], "output", ["all/a/1.dat"])
    assert not read_input_list(job).get("skipped_files")


def test_absolute_paths_above_the_input_count_only_as_written(tree):
    tree.write_files("all/a/1.dat", "all/raw/a/1.dat")
    for path, options in [("all/raw/a/1.dat", []), ("all/a/1.dat", ["--require-checksums"])]:
        tree.storage.write_file(
            "all/SHA256SUMS", format_checksums({tree.get_url(path): tree.records[path].tobytes()}))
        tree.sort(["all/a"], f"output-{len(options)}", ["all/a/1.dat"], options)


@pytest.mark.parametrize("checksum_path, entry, input_path, is_applied", [
    ("all/a.sha256", "/export/all/a/b/1.dat", "all/a", True),
    ("all/a.sha256", "/export/b/1.dat", "all/a", True),
    ("all/a.sha256", "export/b/1.dat", "all/a", True),
    ("all/a.sha256", "all/a/b/1.dat", "all/a/b/*.dat", True),
    ("all/all.sha256", "/export/all/a/b/1.dat", "all/a", True),
    ("all/all.sha256", "/export/all/raw/a/b/1.dat", "all/a", False),
    ("all/all.sha256", "raw/a/b/1.dat", "all/a", False),
    ("all/a.sha256", "a/raw/b/1.dat", "all/a/b", False),
    ("all/a.sha256", "other/a/b/1.dat", "all/a", False),
    ("all/a.sha256", "../all/other/a/b/1.dat", "all/a", False),
    ("all/a.sha256", "/export/a.tar", "all/a", False)])
def test_checksum_file_named_for_a_directory_may_have_a_producers_paths(
        tree, checksum_path, entry, input_path, is_applied):
    tree.write_files("all/a/b/1.dat", "all/other/a/b/1.dat")
    tree.storage.write_file(checksum_path, format_checksums({entry: b"other content"}))
    if is_applied:
        assert MISMATCH in run_to_failure(tree, tree.create_job([input_path], "output"))["message"]
    else:
        tree.sort([input_path], "output", ["all/a/b/1.dat"])


def test_verify_applies_a_later_checksum_file_beside_a_link(cluster, tree):
    tree.write_files("store/1.dat")
    tree.create_link("in/a.dat", "store/1.dat")
    tree.sort(["in/a.dat"], "output", ["store/1.dat"])
    arguments = ["verify", tree.get_url("output"), "--input", tree.get_url("in/a.dat")]
    cluster.run_command(*arguments)
    tree.storage.write_file("in/SHA256SUMS", format_checksums({"a.dat": b"other content"}))
    assert MISMATCH in cluster.run_command(*arguments, expected_status=1).stderr


def test_forbidden_checksum_file_above_the_input_can_be_excluded_as_advised(cluster):
    if os.geteuid() == 0:
        cluster.prefix = ("setpriv", "--bounding-set=-all", "--inh-caps=-all")
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("all/a/1.dat")
    write_checksum_file(tree.storage, "all/SHA256SUMS", "a/1.dat")
    path = tree.storage.root / "all/SHA256SUMS"
    path.chmod(0)
    tree.check_refusal(["all/a"], f"--exclude {path}")
    tree.sort(["all/a"], "output", ["all/a/1.dat"], ["--exclude", path])


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_checksum_file_above_the_input_is_found_among_many_keys(tree):
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda index: tree.storage.write_file(f"all/{index}", b"x"), range(1100)))
    tree.write_files("all/a/1.dat")
    write_checksum_file(tree.storage, "all/SHA256SUMS", "a/1.dat")
    tree.sort(["all/a"], "output", ["all/a/1.dat"], ["--require-checksums"])


@pytest.mark.parametrize("link, target, checksum_path, entry, input_path", [
    ("in/b.dat", "store/1.dat", "in/b.dat.sha256", "b.dat", "in/b.dat"),
    ("in/b.dat", "store/1.dat", "in/delivery.sha256", "b.dat", "in/b.dat"),
    ("in/b.dat", "store/1.dat", "store/SHA256SUMS", "1.dat", "in/b.dat"),
    ("in/depot", "store", "in/SHA256SUMS", "depot/1.dat", "in/depot"),
    ("in/depot", "store", "in/SHA256SUMS", "depot/1.dat", "in/depot/1.dat"),
    ("in/depot", "store", "in/SHA256SUMS", "depot/1.dat", "in/depot/*.dat")])
def test_checksum_file_applies_through_a_named_link(tree, link, target, checksum_path, entry,
                                                    input_path):
    tree.write_files("store/1.dat")
    tree.create_link(link, target)
    write_checksum_file(tree.storage, checksum_path, entry)
    tree.sort([input_path], "output", ["store/1.dat"], ["--require-checksums"])
    cut_file(tree, "store/1.dat")
    assert MISMATCH in run_to_failure(tree, tree.create_job([input_path], "cut"))["message"]


@pytest.mark.parametrize("input_path", ["in/*.dat", "in/a.dat"])
@pytest.mark.parametrize("create_entry", [os.mkfifo, lambda path: path.symlink_to("absent")],
                         ids=["fifo", "broken_link"])
def test_checksum_file_that_is_no_readable_file_is_refused(tree, input_path, create_entry):
    tree.write_files("in/a.dat")
    create_entry(tree.storage.root / "in/SHA256SUMS")
    tree.check_refusal([input_path], "in/SHA256SUMS")
    tree.sort([input_path], "output", ["in/a.dat"], ["--exclude", "SHA256SUMS"])


def test_file_in_a_directory_that_cannot_be_listed_needs_a_checksum_or_consent(cluster):
    if os.geteuid() == 0:
        cluster.prefix = ("setpriv", "--bounding-set=-all", "--inh-caps=-all")
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    write_checksum_file(tree.storage, "in/delivery.sha256", "a.dat")
    directory = tree.storage.root / "in"
    directory.chmod(0o311)
    cluster.callback(directory.chmod, 0o755)
    tree.check_refusal(["in/a.dat"], "cannot be searched", f"--include {directory}")
    tree.sort(["in/a.dat", "in/delivery.sha256"], "named", ["in/a.dat"], ["--require-checksums"])
    tree.sort(["in/a.dat"], "accepted", ["in/a.dat"], ["--include", directory])


@pytest.mark.all_storages
@pytest.mark.parametrize("input_path", ["in/d[1]/a.dat", "in/d[1]", "in/d[1]/*.dat"])
def test_checksum_file_adds_no_match_of_a_name_with_brackets(tree, input_path):
    tree.write_files("in/d[1]/a.dat", "in/d1/a.dat")
    write_checksum_file(tree.storage, "in/SHA256SUMS", "d[1]/a.dat", "d1/a.dat")
    tree.sort([input_path], "output", ["in/d[1]/a.dat"], ["--require-checksums"])


@pytest.mark.parametrize("path", ["d/" * 129 + "b.dat", "b" * 4097], ids=["deep", "long"])
def test_checksum_file_with_an_impossible_path_is_invalid(tree, path):
    tree.write_files("in/a.dat")
    tree.storage.write_file("in/SHA256SUMS", format_checksums({path: b""}))
    tree.check_refusal(["in"], "max_bytes=4096 or max_depth=128")


def format_hadoop_checksums(content, chunk_bytes):
    crcs = [zlib.crc32(content[offset:offset + chunk_bytes])
            for offset in range(0, len(content), chunk_bytes)]
    return b"crc\0" + struct.pack(f">{1 + len(crcs)}I", chunk_bytes, *crcs)


@pytest.mark.all_storages
@pytest.mark.parametrize("input_path, name, record_count, chunk_bytes", [
    ("in", "a.dat", DIVIDED_RECORD_COUNT, 256), ("in/*.dat", "a.dat", 128, 512),
    ("in/a.dat.gz", "a.dat.gz", 1000, 512)])
def test_checksum_file_of_hadoop_is_applied(tree, input_path, name, record_count, chunk_bytes):
    path = f"in/{name}"
    tree.write_files(path, record_count=record_count)
    tree.storage.write_file(f"in/.{name}.crc",
                            format_hadoop_checksums(tree.storage.read_file(path), chunk_bytes))
    job = tree.sort([input_path], "output", [path], ["--require-checksums"])
    assert "hadoop_crc" in read_input_list(job)["files"][0]
    tree.cluster.run_command("verify", tree.get_url("output"), "--input", tree.get_url(input_path))
    tree.write_files(path, record_count=record_count)
    assert MISMATCH in run_to_failure(tree, tree.create_job([input_path], "other"))["message"]
    tree.sort([input_path], "excluded", [path], ["--exclude", ".*.crc"])
