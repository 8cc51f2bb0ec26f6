"""Files are verified against the checksum files beside them, which are never sorted."""

import hashlib
import json
import subprocess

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
