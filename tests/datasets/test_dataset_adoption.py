"""Outputs that no transaction published enter a dataset unchanged, and nothing is sorted twice."""

import hashlib
import itertools
import json
import os
import shutil
from pathlib import Path

import numpy as np
import pytest
import xxhash

from support.checker import read_manifest
from support.datasets import Dataset
from support.format_sample import INPUT_UNIX_SECONDS, MOUNT_POINT
from support.inputs import convert_input_list_to_release_1_0, convert_input_list_to_release_1_1
from support.namespace import Namespace
from support.nights import DAYS, Nights, sort_by_bytes
from support.pending_files import run_step
from support.records import KEY, RECORD_SIZE, make_records
from support.storage import PosixStorage
from support.week_sample import (BAD_PATH, READ_HASHES_NAME, UNSORTED_PATH, make_file_records,
                                 mount_directory)

RELEASES = ["1.0", "1.1", "1.2", "1.3"]


class Week(Dataset):
    """A sample's outputs in the cluster's storage, and its input where its manifests name it."""

    def __init__(self, cluster, release):
        super().__init__(cluster, "--duplicate-files", "skip", "--max-bad-files", 1)
        sample = PosixStorage(Path(__file__).parents[1] / f"formats/week-{release}")
        self.release = release
        self.read_hashes = json.loads(sample.read_file(READ_HASHES_NAME))
        self.output_files = {path: sample.read_file(path) for path in sample.list_files("sorted")}
        for path, content in self.output_files.items():
            self.storage.write_file(path, content)
        self.inputs = PosixStorage(cluster.directory / "media")
        shutil.copytree(sample.root / "scans", self.inputs.root / "scans")
        mount_directory(cluster, self.inputs.root)

    def get_file_url(self, path):
        return str(MOUNT_POINT / self.get_file_path(path))

    def restore_input_times(self):
        for path in self.inputs.list_files():
            os.utime(self.inputs.root / path, (INPUT_UNIX_SECONDS, INPUT_UNIX_SECONDS))

    def replace_input_files(self):
        """Gives each file a new inode and new times."""
        for path in self.inputs.list_files():
            self.inputs.write_file("new", self.inputs.read_file(path))
            os.replace(self.inputs.root / "new", self.inputs.root / path)

    def check_reads(self):
        """Checks that reads return what the release has read."""
        for prefix, expected_hash in self.read_hashes.items():
            content = self.cluster.run_command("read", f"{self.url}/{prefix}*").stdout
            assert hashlib.sha256(content).hexdigest() == expected_hash, prefix

    def check_output_files(self):
        assert {path: self.storage.read_file(path)
                for path in self.output_files} == self.output_files

    def get_pending_paths(self):
        return [BAD_PATH] if self.release >= "1.2" else []

    def check_sync(self):
        """Checks that a sync adds the unsorted file and nothing else."""
        names, content = self.list_outputs(), self.run_read().stdout
        self.run_sync(expected_status=4 if self.get_pending_paths() else 0)
        assert self.list_outputs() == sorted([*names, f"{UNSORTED_PATH.partition('/')[0]}-late-1"])
        self.check_records([np.frombuffer(content, np.uint8).reshape(-1, RECORD_SIZE),
                            make_file_records(UNSORTED_PATH)])
        assert self.list_pending_urls() == list(map(self.get_file_url, self.get_pending_paths()))


def list_files(dataset, state):
    files = json.loads(dataset.run_command("files", "--json").stdout)["files"]
    return [file["url"] for file in files if file["state"] == state]


def list_pending_reasons(dataset):
    return {file["url"].removeprefix(dataset.get_file_url("x")[:-1]): file["reason"]
            for partition in dataset.get_status()["partitions"]
            for file in partition["pending_files"]}


def list_partitions(dataset):
    return [partition["name"] for partition in dataset.get_status()["partitions"]]


def sort_standalone(nights, name, *input_directories, options=()):
    """Publishes output `name` without a transaction. Its input is by default that of `name`."""
    job = nights.make_nightly_job(name, *options).replace(records=make_records(0))
    job = job.replace(inputs=input_directories or job.inputs)
    nights.cluster.run_job(job)
    return job


def add_standalone_nights(nights, *days):
    for day in days:
        nights.add_files(f"{day}/a.dat")
        sort_standalone(nights, day)


@pytest.mark.all_storages
@pytest.mark.parametrize("release", RELEASES)
def test_week_reads_as_before_and_only_its_unsorted_file_is_sorted(cluster, release):
    week = Week(cluster, release)
    week.restore_input_times()
    week.check_reads()
    week.run_command("init")
    week.check_reads()
    assert week.run_read().stdout == cluster.run_command("read", f"{week.url}/2027*").stdout
    assert list_pending_reasons(week) == dict.fromkeys(week.get_pending_paths(), "omitted")
    copy_names = {"1.0": [], "1.1": ["resent.dat"]}.get(release, ["copy.dat.gz", "resent.dat"])
    assert sorted(list_files(week, "copy")) == [week.get_file_url(f"{DAYS[2]}/{name}")
                                                for name in copy_names]
    cluster.start(1)
    week.check_sync()
    names = week.list_outputs()
    week.replace_input_files()
    week.run_sync(expected_status=4 if week.get_pending_paths() else 0)
    assert week.list_outputs() == names
    week.check_output_files()


@pytest.mark.parametrize("release", RELEASES)
def test_week_whose_input_was_restored_before_the_adoption_is_not_sorted_again(cluster, release):
    week = Week(cluster, release)
    week.run_command("init")
    week.replace_input_files()
    week.check_sync()


@pytest.mark.parametrize("storage, point, release", [
    ("posix", "create.write", "1.0"), ("posix", "create.link", "1.1"),
    ("posix", "create.sync_directory", "1.2"), ("posix", "create.done", "1.3"),
    ("s3", "create.done", "1.3")], indirect=["storage"])
def test_adoption_that_is_killed_at_any_write_is_whole_or_absent(cluster, point, release):
    week = Week(cluster, release)
    content = cluster.run_command("read", f"{week.url}/2027*").stdout
    week.run_command("init")
    files = week.run_command("files").stdout
    for occurrence in itertools.count(1):
        week.storage.delete_directory("sorted/_dataset")
        result = week.run_command("init", expected_status=None,
                                  environment={"RANGESORT_FAULTS": f"{point}=kill@{occurrence}"})
        if result.returncode == 0:
            break
        assert f"fault injected point={point}" in result.stderr
        assert cluster.run_command("read", f"{week.url}/2027*").stdout == content
        week.run_command("init")
        assert week.run_command("files").stdout == files
    # Each output has a table and two indexes.
    assert occurrence > 3 * len(week.list_outputs())
    week.check_reads()
    week.check_output_files()
    week.check_sync()


@pytest.mark.all_storages
def test_nightly_command_adopts_its_series_and_also_later_standalone_outputs(nights):
    add_standalone_nights(nights, DAYS[0])
    nights.storage.write_file("other/a.dat", make_records(50).tobytes())
    sort_standalone(nights, "claims", "other")
    nights.sort_new_files(f"{DAYS[1]}/a.dat")
    assert list_partitions(nights) == DAYS[:2]
    nights.delete_output("claims")
    nights.check_complete()

    # As the script of release 1.3 does on a host that is not upgraded yet.
    nights.add_files(f"{DAYS[0]}/late.dat")
    sort_standalone(nights, f"{DAYS[0]}-late-1", f"scans/{DAYS[0]}/late.dat")
    add_standalone_nights(nights, DAYS[2])
    assert f"{DAYS[0]}-late-1" in nights.run_read().stderr
    nights.sort_new_files(f"{DAYS[3]}/a.dat")
    assert nights.list_outputs() == [DAYS[0], f"{DAYS[0]}-late-1", *DAYS[1:4]]
    nights.check_complete()


def test_later_standalone_output_with_a_sorted_file_is_reported_until_one_is_withdrawn(nights):
    nights.sort_new_files(f"{DAYS[0]}/a.dat")
    nights.copy_file(f"{DAYS[0]}/a.dat", f"{DAYS[0]}/b.dat")
    sort_standalone(nights, f"{DAYS[0]}-late-1", f"scans/{DAYS[0]}/b.dat")
    nights.run_nightly(DAYS[0], expected_status=4)
    assert list_pending_reasons(nights) == {f"{DAYS[0]}/b.dat": "duplicated"}
    assert "held twice" in nights.run_read(expected_status=2).stderr
    nights.run_command("init", "--corrections", "retract")
    nights.withdraw_file(f"{DAYS[0]}/b.dat")
    nights.run_nightly(DAYS[0])
    nights.check_complete()


@pytest.mark.parametrize("policy, expected_reasons", [
    ("refuse", {f"{DAYS[1]}/grown.dat": "duplicated"}), ("keep", {})])
def test_overlap_of_two_outputs_is_pending_unless_it_was_kept(nights, policy, expected_reasons):
    add_standalone_nights(nights, DAYS[0])
    nights.deliver_file(f"{DAYS[1]}/grown.dat",
                        np.vstack([nights.expected_files[f"{DAYS[0]}/a.dat"], make_records(9)]))
    sort_standalone(nights, DAYS[1], options=["--duplicate-files", policy])
    nights.run_command("init")
    assert list_pending_reasons(nights) == expected_reasons


def test_two_series_that_sort_one_input_by_different_keys_share_no_sources(nights):
    nights.add_files(f"{DAYS[0]}/a.dat")
    jobs = [nights.make_nightly_job(DAYS[0]).replace(
        records=make_records(0), output=f"sorted/{name}-{DAYS[0]}", key=key)
        for name, key in (("parcel", KEY), ("time", "20:8"))]
    for job in jobs:
        nights.cluster.run_job(job)
    nights.run_command("init")
    assert list_pending_reasons(nights) == {}
    assert len(list_files(nights, "sorted")) == 2


@pytest.mark.all_storages
def test_unfinished_job_is_refused_until_it_has_ended(cluster):
    gate = cluster.create_gate()
    cluster.start(1, faults=gate.make_rule("reduce.start", 2))
    nights = Nights(cluster)
    nights.add_files(f"{DAYS[0]}/a.dat")
    job_id = cluster.submit_job(nights.make_nightly_job(DAYS[0], "--ranges", 2).replace(
        records=make_records(0)))
    cluster.workers[0].wait_for_fault("reduce.start", "block")
    message = nights.run_command("init", expected_status=2).stderr
    assert f"output={nights.url}/{DAYS[0]} " in message and "unfinished" in message
    assert not nights.storage.list_files("sorted/_dataset")
    gate.open()
    cluster.wait_for_job(job_id)
    nights.run_command("init")
    nights.check_complete()


@pytest.mark.all_storages
def test_outputs_whose_log_is_missing_get_no_new_history(nights):
    nights.sort_new_files(f"{DAYS[0]}/a.dat")
    nights.storage.delete_directory("sorted/_dataset")
    for result in (nights.run_command("init", expected_status=1),
                   nights.run_nightly(DAYS[0], expected_status=1)):
        assert f"{nights.url}/_dataset is missing" in result.stderr
    assert not nights.storage.list_files("sorted/_dataset")


def test_output_that_a_restored_log_lacks_is_an_error(nights):
    nights.sort_new_files(f"{DAYS[0]}/a.dat")
    log_path = nights.storage.root / "sorted/_dataset"
    backup_path = shutil.copytree(log_path, nights.storage.root / "backup")
    nights.sort_new_files(f"{DAYS[1]}/a.dat")
    shutil.rmtree(log_path)
    backup_path.rename(log_path)
    assert "lacks its transaction_id" in nights.run_sync(expected_status=1).stderr


@pytest.mark.all_storages
def test_year_and_month_directories_form_one_dataset(nights):
    names = ["2027/02/2027-02-28", "2027/03/2027-03-01"]
    add_standalone_nights(nights, *names)
    nights.run_command("init")
    assert list_partitions(nights) == names
    nights.copy_file(f"{names[0]}/a.dat", "2027/03/2027-03-02/resent.dat")
    nights.sort_new_files("2027/03/2027-03-02/a.dat")
    nights.check_complete()


def test_links_and_copies_of_an_output_are_not_adopted_again(nights):
    add_standalone_nights(nights, DAYS[0])
    root = nights.storage.root / "sorted"
    shutil.copytree(root / DAYS[0], root / f"{DAYS[0]}.bak")
    (root / "0-latest").symlink_to(DAYS[0])
    (root / "2027-01-01").symlink_to("2027-01-01")
    nights.run_command("init")
    assert list_partitions(nights) == [DAYS[0]]
    nights.run_nightly(DAYS[0])
    nights.check_complete()


@pytest.mark.parametrize("root, expected_text", [
    (f"sorted/{DAYS[0]}", "is an output"), ("sorted/inner", "is inside dataset")])
def test_root_may_be_neither_an_output_nor_inside_a_dataset(nights, root, expected_text):
    nights.sort_new_files(f"{DAYS[0]}/a.dat")
    result = nights.cluster.run_command("dataset", "init", nights.storage.get_url(root),
                                        expected_status=2)
    assert expected_text in result.stderr


@pytest.mark.parametrize("name", ["_manifest.json", "_inputs.json"])
def test_damaged_output_is_named_and_nothing_is_adopted(nights, name):
    add_standalone_nights(nights, *DAYS[:2])
    path = f"sorted/{DAYS[1]}/{name}"
    nights.storage.write_file(path, nights.storage.read_file(path)[:-30])
    assert nights.storage.get_url(path) in nights.run_command("init", expected_status=1).stderr
    assert not nights.storage.list_files("sorted/_dataset")


@pytest.mark.all_storages
def test_files_of_a_merged_month_are_not_sorted_again(nights):
    add_standalone_nights(nights, *DAYS[:3])
    month = nights.make_nightly_job("").replace(
        records=make_records(0), inputs=[f"sorted/{day}" for day in DAYS[:2]], output="m/2027-02")
    nights.cluster.run_job(month)
    nights.delete_output(DAYS[0])
    nights.copy_file(f"{DAYS[0]}/a.dat", f"{DAYS[2]}/resent.dat")
    nights.archive_input(DAYS[0])
    del nights.expected_files[f"{DAYS[0]}/a.dat"]
    for _ in range(2):
        nights.run_command("init", "--expired", nights.storage.get_url(month.output))
        assert nights.get_version() == 0
    nights.run_sync()
    assert nights.list_outputs() == DAYS[1:3]
    nights.check_complete()


def test_merge_in_the_root_is_a_partition_without_input(nights):
    add_standalone_nights(nights, *DAYS[:2])
    sort_standalone(nights, "2027-03", "sorted/2027-03-0*")
    for day in DAYS[:2]:
        nights.delete_output(day)
    nights.copy_file(f"{DAYS[0]}/a.dat", f"{DAYS[2]}/resent.dat")
    for day in DAYS[:2]:
        nights.archive_input(day)
    nights.run_command("init")
    nights.add_files(f"{DAYS[2]}/a.dat")
    nights.run_sync()
    assert list_partitions(nights) == ["2027-03", DAYS[2]]
    nights.check_complete()


def delete_merged_night(week, day):
    """Returns the URL of a merge of the first output of `day`, and deletes that output."""
    url = week.storage.get_url("monthly/2027-02")
    week.cluster.run_client("submit", "--input", f"{week.url}/{day}", "--output", url, "--key", KEY)
    week.delete_output(day)
    return url


# The night's skipped copy or its late output depends on the deleted output.
@pytest.mark.parametrize("release, day, orphaned_paths", [
    *((release, DAYS[1], [f"{DAYS[2]}/resent.dat"]) for release in ("1.2", "1.3")),
    ("1.3", DAYS[0], [f"{DAYS[0]}/a.dat", f"{DAYS[0]}/b.dat.gz"])])
@pytest.mark.parametrize("is_merged", [False, True])
def test_file_of_a_deleted_output_waits_for_a_declaration(cluster, release, day, orphaned_paths,
                                                          is_merged):
    week = Week(cluster, release)
    cluster.start(1)
    month_url = delete_merged_night(week, day)
    for path in week.inputs.list_files("scans"):
        if path.endswith((UNSORTED_PATH, BAD_PATH)) or (day == DAYS[1] and day in path):
            week.inputs.delete_file(path)
    week.run_command("init")
    week.declare_sparse_dates()
    week.run_command("acknowledge", "--file", week.get_file_url(BAD_PATH))
    content = week.run_read().stdout
    week.run_sync(expected_status=4)
    assert list_pending_reasons(week) == dict.fromkeys(orphaned_paths, "orphaned")
    assert week.run_read().stdout == content

    if is_merged:
        week.run_command("init", "--expired", month_url)
    else:
        week.options = ("--duplicate-files", "keep")
    week.run_sync()
    added = [make_file_records(path.replace(f"{DAYS[2]}/resent", f"{DAYS[1]}/a"))
             for path in ([] if is_merged else orphaned_paths)]
    old_records, records = (np.frombuffer(records, np.uint8).reshape(-1, RECORD_SIZE)
                            for records in (content, week.run_read().stdout))
    assert np.array_equal(sort_by_bytes(records), sort_by_bytes(np.vstack([old_records, *added])))


def test_orphaned_content_is_sorted_by_no_other_night(cluster):
    week = Week(cluster, "1.3")
    cluster.start(1)
    month_url = delete_merged_night(week, DAYS[1])
    week.inputs.delete_directory(f"scans/{DAYS[1]}")
    week.run_command("init")
    week.declare_sparse_dates()
    week.run_sync(expected_status=4)
    content = week.run_read().stdout
    orphaned_paths = [f"{DAYS[2]}/resent.dat", f"{DAYS[3]}/moved.dat", f"{DAYS[9]}/moved.dat"]
    for path in orphaned_paths[1:]:
        week.inputs.write_file(f"scans/{path}", week.inputs.read_file(f"scans/{orphaned_paths[0]}"))
    week.run_sync(expected_status=4)
    assert week.run_read().stdout == content
    assert list_pending_reasons(week) == {BAD_PATH: "omitted",
                                          **dict.fromkeys(orphaned_paths, "orphaned")}
    week.run_command("init", "--expired", month_url)
    week.run_sync(expected_status=4)
    assert week.run_read().stdout == content
    assert list_pending_reasons(week) == {BAD_PATH: "omitted"}


def record_exclusion(job, excluded_url):
    """Gives an input list the --exclude-sorted, and the marked patterns, of release 1.3."""
    path = f"{job.output}/{read_manifest(job)['input_list']}"
    members = f'"transient_exclude": [], "exclude_sorted": {json.dumps([excluded_url])}, "files":'
    content = job.storage.read_file(path)[:-20].replace(b'"files":', members.encode(), 1)
    job.storage.write_file(path, content + xxhash.xxh3_64_hexdigest(content).encode() + b'"\n}\n')


@pytest.mark.parametrize("holder", ["urgent/first", f"urgent/{DAYS[0]}", "urgent/12-34-56"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_file_that_was_left_to_an_output_elsewhere_is_not_sorted(nights, holder, is_deleted):
    nights.deliver_file(f"{DAYS[0]}/urgent.dat")
    nights.cluster.run_job(
        nights.make_nightly_job(DAYS[0]).replace(records=make_records(0), output=holder))
    nights.delete_file(f"{DAYS[0]}/urgent.dat")
    nights.add_files(f"{DAYS[0]}/a.dat")
    record_exclusion(sort_standalone(nights, DAYS[0]), nights.storage.get_url(holder))
    nights.storage.write_file(f"scans/{DAYS[0]}/urgent.dat", nights.cluster.run_command(
        "read", nights.storage.get_url(holder)).stdout)
    if is_deleted:
        nights.storage.delete_directory(holder)
    nights.run_nightly(DAYS[0], expected_status=4 if is_deleted else 0)
    assert list(list_pending_reasons(nights).values()) == ["orphaned"] * is_deleted
    nights.check_expected_files()


def test_output_in_the_root_that_is_not_adopted_is_not_called_deleted(nights):
    holder_url = f"{nights.url}/urgent"
    nights.deliver_file(f"{DAYS[0]}/urgent.dat")
    nights.cluster.run_job(
        nights.make_nightly_job(DAYS[0]).replace(records=make_records(0), output="sorted/urgent"))
    nights.delete_file(f"{DAYS[0]}/urgent.dat")
    nights.add_files(f"{DAYS[0]}/a.dat")
    record_exclusion(sort_standalone(nights, DAYS[0]), holder_url)
    nights.storage.write_file(f"scans/{DAYS[0]}/urgent.dat",
                              nights.cluster.run_command("read", holder_url).stdout)
    result = nights.run_nightly(DAYS[0], expected_status=4)
    report = result.stdout + result.stderr
    assert "has not adopted" in report and "was deleted" not in report
    assert "dataset init --expired" in report
    nights.run_command("init", "--expired", holder_url)
    nights.run_nightly(DAYS[0])
    assert list_pending_reasons(nights) == {}
    nights.check_expected_files()


@pytest.mark.parametrize("change", ["deleted_night", "damaged_original"])
def test_copied_nights_are_independent_of_their_originals(nights, change):
    add_standalone_nights(nights, DAYS[0])
    nights.add_files(f"{DAYS[1]}/a.dat")
    record_exclusion(sort_standalone(nights, DAYS[1]), f"{nights.url}/{DAYS[0]}")
    shutil.copytree(nights.url, nights.storage.root / "volume/sorted")
    copy = Nights(nights.cluster, root="volume/sorted")
    copy.expected_files = nights.expected_files
    if change == "deleted_night":
        copy.delete_output(DAYS[0])
    else:
        nights.storage.write_file(f"sorted/{DAYS[0]}/_manifest.json", b"{")
    copy.run_nightly(DAYS[0])
    copy.check_complete()


def test_pattern_of_a_first_output_that_is_newer_than_its_late_output_stays(nights):
    nights.add_files(f"{DAYS[0]}/late.dat")
    record_exclusion(sort_standalone(nights, f"{DAYS[0]}-late-1", f"scans/{DAYS[0]}"),
                     f"{nights.url}/{DAYS[0]}")
    nights.delete_file(f"{DAYS[0]}/late.dat")
    nights.add_files(f"{DAYS[0]}/a.dat")
    nights.deliver_file(f"{DAYS[0]}/replay.dat")
    sort_standalone(nights, DAYS[0], options=["--exclude", "replay.dat"])
    nights.sort_new_files(f"{DAYS[1]}/a.dat")
    nights.check_complete()


def test_night_without_an_output_before_the_last_adopted_one_is_not_sorted_unasked(nights):
    add_standalone_nights(nights, DAYS[0], DAYS[2])
    records = nights.deliver_file(f"{DAYS[1]}/a.dat")
    nights.add_files(f"{DAYS[3]}/a.dat")
    nights.run_command("init")
    nights.run_sync(expected_status=4)
    assert list_pending_reasons(nights) == {DAYS[1]: "missed"}
    nights.check_expected_files()
    nights.run_sync("--partition", DAYS[1])
    nights.expected_files["missed"] = records
    nights.check_complete()


def test_recorded_exclusion_stays_until_it_is_ended(cluster):
    week = Week(cluster, "1.3")
    week.run_command("init")
    week.inputs.write_file(f"scans/{DAYS[5]}/held-2.dat", make_file_records("held-2").tobytes())
    week.run_sync(expected_status=4)
    sorted_urls = list_files(week, "sorted")
    assert week.get_file_url(f"{DAYS[5]}/held-2.dat") in sorted_urls
    assert week.get_file_url(f"{DAYS[5]}/test-1.dat") not in sorted_urls
    week.run_sync("--end-exclusion", "test-*", expected_status=4)
    assert week.get_file_url(f"{DAYS[5]}/test-1.dat") in list_files(week, "sorted")


def test_pattern_that_also_matches_a_directory_above_the_input_stays(nights):
    nights.add_files(f"{DAYS[0]}/a.dat")
    nights.deliver_file(f"{DAYS[0]}/scans.old.dat")
    sort_standalone(nights, DAYS[0], options=["--exclude", "scans*"])
    nights.add_files(f"{DAYS[0]}/late.dat")
    sort_standalone(nights, f"{DAYS[0]}-late-1", f"scans/{DAYS[0]}",
                    options=["--exclude", "scans*", "--exclude", "a.dat"])
    nights.run_command("init")
    nights.run_sync()
    nights.check_complete()


def test_late_file_that_a_manifest_names_is_pending_until_it_is_sorted(cluster):
    gate = cluster.create_gate()
    cluster.start(1, faults=gate.make_rule("reduce.start"))
    nights = Nights(cluster)
    nights.add_files(f"{DAYS[0]}/a.dat")
    job = nights.make_nightly_job(DAYS[0]).replace(records=make_records(0))
    job_id = cluster.submit_job(job)
    cluster.workers[0].wait_for_fault("reduce.start", "block")
    nights.add_files(f"{DAYS[0]}/late.dat")
    gate.open()
    cluster.wait_for_job(job_id)
    assert read_manifest(job)["late_files"]
    nights.run_command("init")
    assert list_pending_reasons(nights) == {f"{DAYS[0]}/late.dat": "late"}
    nights.run_sync()
    nights.check_complete()


@pytest.mark.parametrize("release", ["1.0", "1.3"])
def test_adopted_file_can_be_corrected_and_withdrawn(cluster, release):
    week = Week(cluster, release)
    week.run_command("init", "--corrections", "retract")
    cluster.start(1)
    corrected = make_file_records("corrected")
    week.inputs.write_file(f"scans/{DAYS[1]}/a.dat", corrected.tobytes())
    week.run_sync("--partition", DAYS[1], expected_status=4)
    assert list_pending_reasons(week)[f"{DAYS[1]}/a.dat"] == "changed"
    week.run_sync("--partition", DAYS[1], "--changed-files", "replace", expected_status=None)
    if release == "1.3":  # Another night has a copy of the old content.
        run_step(week, f"{DAYS[1]}/a.dat", "add")
    other_path = f"{DAYS[3]}/b.dat" + ("" if release == "1.0" else ".gz")
    week.withdraw_file(other_path)
    names = ["a.dat"] + (["repaired.dat"] if release == "1.3" else [])
    week.check_records([make_file_records(f"{DAYS[3]}/{name}") for name in names],
                       "--partition", DAYS[3])
    assert corrected[0].tobytes() in week.run_read("--partition", DAYS[1]).stdout


def test_settings_apply_to_a_new_dataset_and_change_an_existing_one(nights):
    nights.add_files(f"{DAYS[0]}/full.dat")
    nights.copy_file(f"{DAYS[0]}/full.dat", f"{DAYS[1]}/full.dat")
    for day in DAYS[:2]:
        sort_standalone(nights, day)

    def run_init(*options):
        result = json.loads(nights.run_command("init", "--json", *options).stdout)
        return [result[name] for name in ("version", "pending_file_count", "identity_scope",
                                          "retention_seconds", "expected_interval_seconds")]

    assert run_init("--identity-scope", "partition") == [0, 0, "partition", 168 * 3600, 0]
    for _ in range(2):
        assert run_init("--retention", "1h", "--expected-interval", "24h") == [
            1, 0, "partition", 3600, 24 * 3600]


def add_large_file(nights):
    """Makes another file a minority of the night's ranges, so that only its source can match."""
    path = f"{DAYS[0]}/large.dat"
    nights.expected_files[path] = nights.deliver_file(path, make_records(5000, 100, seed=7))


def adopt_legacy_night(nights, convert_input_list, change_input=lambda: None):
    convert_input_list(sort_standalone(nights, DAYS[0]))
    change_input()
    nights.run_command("init")


@pytest.mark.parametrize("change", ["corrected", "grown", "truncated"])
def test_changed_copy_of_a_source_of_release_1_0_is_pending(nights, change):
    add_large_file(nights)
    original = nights.add_files(f"{DAYS[0]}/a.dat")
    adopt_legacy_night(nights, convert_input_list_to_release_1_0)
    parts = {"corrected": [make_records(1), original[1:]], "grown": [original, make_records(1)],
             "truncated": [original[:100]]}[change]
    nights.deliver_file(f"{DAYS[0]}/b.dat", np.vstack(parts))
    nights.add_files(f"{DAYS[0]}/late.dat")
    nights.run_sync(expected_status=4)
    nights.check_pending(f"{DAYS[0]}/b.dat")


@pytest.mark.parametrize("name", ["a.dat.gz", "a.dat.zst", "done/a.dat", "done/a.dat.gz"])
def test_source_of_release_1_0_that_moved_before_the_adoption_is_pending(nights, name):
    add_large_file(nights)
    original = nights.add_files(f"{DAYS[0]}/a.dat")
    adopt_legacy_night(nights, convert_input_list_to_release_1_0,
                       lambda: nights.delete_file(f"{DAYS[0]}/a.dat"))
    nights.deliver_file(f"{DAYS[0]}/{name}", original)
    nights.expected_files["late"] = nights.deliver_file(f"{DAYS[0]}/late.dat", make_records(501))
    nights.run_sync(expected_status=4)
    nights.check_pending(f"{DAYS[0]}/{name}")


def test_source_of_release_1_0_that_moved_to_another_night_is_known_by_size_and_time(nights):
    add_large_file(nights)
    nights.add_files(f"{DAYS[0]}/a.dat")
    scans = nights.storage.root / "scans"
    os.utime(scans / DAYS[0] / "a.dat", (INPUT_UNIX_SECONDS, INPUT_UNIX_SECONDS))
    nights.add_files(f"{DAYS[1]}/new.dat")
    adopt_legacy_night(nights, convert_input_list_to_release_1_0,
                       lambda: (scans / DAYS[0] / "a.dat").rename(scans / DAYS[1] / "moved.dat"))
    nights.run_sync(expected_status=4)
    nights.check_pending(f"{DAYS[1]}/moved.dat")


@pytest.mark.parametrize("keeps_time", [False, True])
def test_source_of_release_1_0_that_changed_before_the_adoption_is_pending(nights, keeps_time):
    nights.add_files(f"{DAYS[0]}/a.dat")
    path = nights.storage.root / f"scans/{DAYS[0]}/a.dat"
    time_ns = path.stat().st_mtime_ns

    def change_file():
        nights.deliver_file(f"{DAYS[0]}/a.dat")
        os.utime(path, ns=(time_ns, time_ns + (0 if keeps_time else 10**9)))

    adopt_legacy_night(nights, convert_input_list_to_release_1_0, change_file)
    nights.run_sync(expected_status=4)
    nights.check_pending(f"{DAYS[0]}/a.dat")


@pytest.mark.parametrize("source_state", ["unchanged", "touched", "gone"])
def test_header_record_of_release_1_1_is_no_overlap_if_its_source_is_left(nights, source_state):
    add_large_file(nights)
    paths = [f"{DAYS[0]}/{name}.dat" for name in ("a", "late")]
    contents = [np.vstack([make_records(1), make_records(50, seed=seed)]) for seed in (3, 5)]
    nights.expected_files[paths[0]] = nights.deliver_file(paths[0], contents[0])
    adopt_legacy_night(nights, convert_input_list_to_release_1_1, {
        "unchanged": lambda: None, "touched": lambda: nights.deliver_file(paths[0], contents[0]),
        "gone": lambda: nights.delete_file(paths[0])}[source_state])
    nights.expected_files[paths[1]] = nights.deliver_file(paths[1], contents[1])
    nights.deliver_file(f"{DAYS[0]}/resent.dat.gz", contents[0])
    if source_state == "gone":
        nights.run_sync(expected_status=4)
        assert list_pending_reasons(nights) == {paths[1]: "overlapping"}
        nights.run_sync("--allow-overlap", "late.dat")
    nights.run_sync()
    nights.deliver_file(f"{DAYS[0]}/grown.dat", np.vstack([contents[0], make_records(999)]))
    nights.run_sync(expected_status=4)
    nights.check_pending(f"{DAYS[0]}/grown.dat")


def test_absent_input_mount_of_a_night_of_release_1_0_does_not_block_the_next(cluster, storage):
    host = cluster.enter_context(Namespace("mount"))
    cluster.prefix = host.prefix
    nights = Nights(cluster)
    nights.add_files(f"{DAYS[0]}/a.dat")
    input_path = nights.get_file_url(DAYS[0])
    host.run_command("mount", "--bind", input_path, input_path)
    cluster.start(1)
    convert_input_list_to_release_1_0(sort_standalone(nights, DAYS[0]))
    host.run_command("umount", "--lazy", input_path)
    nights.delete_file(f"{DAYS[0]}/a.dat")
    nights.sort_new_files(f"{DAYS[1]}/b.dat")
    nights.check_complete()
