"""A file is skipped only by a digest of its present version, and is new only after a comparison
with every source."""

import json
import os

import jsonschema
import numpy as np
import pytest

from support.checker import read_manifest
from support.cluster import REPOSITORY
from support.datasets import Dataset, make_scans
from support.namespace import Namespace
from support.pending_files import keep_both_contents
from support.records import Job

FILLER = np.repeat(make_scans(1), 20, axis=0)


@pytest.fixture
def dataset(cluster):
    cluster.start(1)
    return Dataset(cluster)


def list_pending_files(dataset):
    """Returns the reason of each pending file, by its name."""
    return {file["url"].rpartition("/")[2]: file["reason"]
            for partition in dataset.get_status()["partitions"]
            for file in partition["pending_files"]}


def append_scans(records):
    return np.vstack([records, make_scans(5)])


def correct_record(records):
    corrected = records.copy()
    corrected[20, 50] ^= 1
    return corrected


@pytest.mark.all_storages
def test_name_and_encoding_do_not_make_a_file_new(dataset):
    parts = [dataset.deliver_file(f"day/{name}") for name in ("a.gz", "b.zst", "c.dat")]
    dataset.deliver_file("day/empty.gz", parts[0][:0])
    dataset.run_sync()
    dataset.deliver_file("day/a.gz", parts[0])
    dataset.delete_file("day/b.zst")
    for path, records in zip(("day/done/x.zst", "day/y.dat", "day/z.gz"), parts):
        dataset.deliver_file(path, records)
    dataset.deliver_file("day/reversed.dat.gz", parts[2][::-1])
    parts.append(dataset.deliver_file("day/d.gz"))
    dataset.run_sync()
    assert dataset.check_records(parts) == ""
    assert dataset.list_outputs() == ["day", "day-late-1"]


@pytest.mark.parametrize("header", [b"SCANS v2\n", b"SCANS".ljust(200)], ids=["odd", "records"])
def test_header_does_not_make_a_file_new(cluster, header):
    dataset = Dataset(cluster, "--header-bytes", len(header), "--header-prefix", "SCANS")
    parts = [dataset.deliver_file(f"day/{name}", header=header) for name in ("a.dat", "b.dat.gz")]
    dataset.run_sync()
    dataset.deliver_file("day/a.dat", parts[0])
    dataset.deliver_file("day/b.dat.gz", parts[1], header=header[:-1] + b"x")
    parts.append(dataset.deliver_file("day/c.dat", header=header))
    dataset.run_sync()
    assert dataset.check_records(parts) == ""


@pytest.mark.parametrize("change_records", [
    correct_record, append_scans, lambda records: records[:10], lambda records: records[:0],
    lambda _: make_scans()], ids=["corrected", "grown", "cut", "emptied", "replaced"])
@pytest.mark.parametrize("name", ["a.dat", "a.dat.gz"])
def test_changed_source_is_pending_and_delays_no_late_file(dataset, name, change_records):
    parts = [dataset.deliver_file(f"day/{name}")]
    dataset.run_sync()
    dataset.deliver_file(f"day/{name}", change_records(parts[0]))
    parts.append(dataset.deliver_file("day/late.dat"))
    assert name in dataset.run_sync(expected_status=4).stderr
    assert list_pending_files(dataset) == {name: "changed"}
    assert name in dataset.check_records(parts)


@pytest.mark.parametrize("change_records", [
    append_scans, correct_record, lambda records: np.delete(records, 30, axis=0)],
    ids=["grown", "corrected", "shortened"])
@pytest.mark.parametrize("start_count", [0, 1, len(FILLER)])
def test_changed_copy_is_pending_among_files_with_one_start(dataset, start_count, change_records):
    def deliver_file(name):
        records = np.vstack([FILLER[:start_count], make_scans(50)])
        return dataset.deliver_file(f"day/{name}", records)

    parts = [deliver_file(f"{index}.dat") for index in range(5)]
    dataset.run_sync()
    dataset.delete_file("day/4.dat")
    dataset.deliver_file("day/rotated.dat.gz", change_records(parts[4]))
    dataset.deliver_file("day/copy.dat.gz", parts[0])
    parts.append(deliver_file("late.dat"))
    assert "4.dat" in dataset.run_sync(expected_status=4).stderr
    assert list_pending_files(dataset) == {"rotated.dat.gz": "overlapping"}
    dataset.check_records(parts)


@pytest.mark.all_storages
@pytest.mark.parametrize("copy_name", ["a.dat.bak", "a.dat~", "a.1.dat"])
def test_backup_does_not_hide_a_corrected_file(dataset, copy_name):
    parts = [dataset.deliver_file("day/a.dat")]
    dataset.run_sync()
    dataset.deliver_file(f"day/{copy_name}", parts[0])
    parts.append(dataset.deliver_file("day/a.dat"))
    dataset.run_sync(expected_status=4)
    assert list_pending_files(dataset)["a.dat"] == "changed"
    dataset.check_records(parts[:1])
    for name in ("a.dat", copy_name):
        dataset.delete_file(f"day/{name}")
    dataset.deliver_file("day/new.dat", parts[1])
    dataset.run_sync()
    assert dataset.check_records(parts) == ""


@pytest.mark.parametrize("name", ["a.dat", "resent.dat"], ids=["source", "duplicate"])
def test_skipped_duplicate_does_not_hide_a_corrected_file(dataset, name):
    parts = [dataset.deliver_file("day/a.dat")]
    dataset.deliver_file("day/resent.dat", parts[0])
    dataset.run_sync("--duplicate-files", "skip")
    parts.append(dataset.deliver_file(f"day/{name}"))
    dataset.run_sync("--duplicate-files", "skip", expected_status=4)
    assert list_pending_files(dataset) == {name: "changed"}
    dataset.check_records(parts[:1])
    # The old content stays under its other name, as that of a rotated log does.
    keep_both_contents(dataset, f"day/{name}")
    assert dataset.check_records(parts) == ""


@pytest.mark.parametrize("name", ["a.dat", "renamed.dat"])
def test_correction_with_equal_inode_size_and_modification_time_is_pending(dataset, name):
    records = dataset.deliver_file("day/a.dat")
    dataset.run_sync()
    directory = dataset.storage.root / "scans/day"
    path = (directory / "a.dat").rename(directory / name)
    path.chmod(0o640)
    dataset.run_sync()
    attributes = path.stat()
    with path.open("r+b") as file:
        file.write(correct_record(records).tobytes())
    os.utime(path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))
    dataset.run_sync(expected_status=4)
    assert list_pending_files(dataset) == {name: "changed"}
    dataset.check_records([records])


def test_digest_of_a_replaced_version_does_not_skip_the_file(dataset):
    """The three files share a split, whose second map fails because of g.dat.gz."""
    first = dataset.deliver_file("1/f.dat")
    second = dataset.deliver_file("2/e.dat")
    dataset.deliver_file("2/f.dat", first)
    dataset.deliver_file("2/g.dat.gz", make_scans(1000))  # A listing checks the first 64 KiB.
    dataset.run_sync("--through", "1", "--prepare")
    assert [job["maps"]["total"] for job in dataset.cluster.run_client("status")["jobs"]
            if job["state"] == "prepared"] == [1]
    replacement = dataset.deliver_file("2/f.dat")
    content = bytearray(dataset.storage.read_file("scans/2/g.dat.gz"))
    content[-8] ^= 1  # The CRC, which no listing reads.
    dataset.storage.write_file("scans/2/g.dat.gz", bytes(content))
    dataset.run_sync("--max-bad-files", 1, expected_status=4)
    assert list_pending_files(dataset) == {"g.dat.gz": "omitted"}
    dataset.check_records([first, second, replacement])


def test_truncated_copy_of_a_source_delays_no_late_file(dataset):
    parts = [dataset.deliver_file("day/a.dat")]
    dataset.deliver_file("day/cut.dat", parts[0], cut_bytes=50)
    dataset.run_sync("--max-bad-files", 1, expected_status=4)
    parts.append(dataset.deliver_file("day/late.dat"))
    dataset.run_sync("--max-bad-files", 1, expected_status=4)
    assert list_pending_files(dataset) == {"cut.dat": "omitted"}
    dataset.check_records(parts)


@pytest.mark.parametrize("options", [(), ("--header-bytes", 7, "--header-prefix", "HEADER")])
def test_unreadable_file_with_another_version_is_pending(cluster, options):
    # Without capabilities, even root cannot read the files.
    namespace = cluster.enter_context(Namespace("mount"))
    cluster.prefix = (*namespace.prefix, "setpriv", "--bounding-set=-all", "--inh-caps=-all")
    cluster.start(1)
    dataset = Dataset(cluster, *options)
    parts = [dataset.deliver_file(f"day/{name}") for name in ("rewritten.dat", "sorted.dat")]
    dataset.run_sync()
    dataset.deliver_file("day/rewritten.dat")
    parts.append(dataset.deliver_file("day/late.dat"))
    paths = [cluster.storage.root / "scans/day" / name for name in ("sorted.dat", "rewritten.dat")]
    for path in paths:
        path.chmod(0)
    dataset.run_sync(expected_status=4)
    assert list_pending_files(dataset) == {"rewritten.dat": "omitted", "sorted.dat": "omitted"}
    dataset.check_records(parts)
    for path in paths:
        path.chmod(0o600)
    dataset.run_sync(expected_status=4)
    assert list_pending_files(dataset) == {"rewritten.dat": "changed"}
    dataset.check_records(parts)


@pytest.mark.all_storages
@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_copy_of_a_range_of_the_dataset_is_not_sorted(dataset, compression):
    parts = [dataset.deliver_file(f"day/{name}") for name in ("a.dat", "b.dat")]
    options = ("--ranges", 3, "--compression", compression)
    dataset.run_sync(*options)
    entry = read_manifest(Job(dataset.storage, None, output="sorted/day"))["ranges"][1]
    name = "copy.dat.zst" if compression == "zstd" else "copy.dat"
    dataset.storage.write_file(f"scans/day/{name}",
                               dataset.storage.read_file(f"sorted/day/{entry['path']}"))
    parts.append(dataset.deliver_file("day/late.dat", make_scans(entry["record_count"])))
    dataset.run_sync(*options, expected_status=4)
    assert list_pending_files(dataset) == {name: "overlapping"}
    dataset.check_records(parts)


def start_until_fault(cluster, dataset, point):
    """Returns the process of a sync whose coordinator or worker blocks at `point`, and the gate."""
    gate = cluster.create_gate()
    [process] = cluster.workers if point == "reduce.start" else cluster.coordinators
    process.restart(gate.make_rule(point))
    client = dataset.start_sync()
    process.wait_for_fault(point)
    return client, gate


@pytest.mark.parametrize("name", ["b.dat", "late.dat"])
@pytest.mark.parametrize("point", ["coordinator.seal_listing", "dataset.before_claim"])
def test_file_that_becomes_a_corrected_copy_during_the_job_is_pending(cluster, dataset, point,
                                                                      name):
    parts = [dataset.deliver_file("1/a.dat")]
    dataset.run_sync()
    parts += [dataset.deliver_file(f"2/{other_name}") for other_name in ("a.dat", "b.dat")]
    client, gate = start_until_fault(cluster, dataset, point)
    dataset.deliver_file("2/a.dat", parts[1])
    dataset.deliver_file(f"2/{name}", correct_record(parts[0]))
    gate.open()
    assert client.wait_for_exit() == 4
    is_sealed = point == "dataset.before_claim"
    assert list_pending_files(dataset) == {
        name: "changed" if is_sealed and name == "b.dat" else "overlapping"}
    dataset.check_records(parts if is_sealed or name != "b.dat" else parts[:2])


@pytest.mark.parametrize("replacement", ["empty", "copy"])
def test_sealed_file_that_is_replaced_by_a_known_one_is_changed(cluster, dataset, replacement):
    parts = [dataset.deliver_file("1/a.dat")]
    dataset.run_sync()
    parts += [dataset.deliver_file(f"2/{name}") for name in ("b.dat", "c.dat")]
    client, gate = start_until_fault(cluster, dataset, "reduce.start")
    dataset.deliver_file("2/c.dat", parts[0][:0] if replacement == "empty" else parts[0])
    gate.open()
    assert client.wait_for_exit() == 4
    assert list_pending_files(dataset) == {"c.dat": "changed"}
    dataset.check_records(parts)


@pytest.mark.parametrize("policy", ["refuse", "skip"])
def test_copies_and_empty_uploads_at_the_commit_leave_no_warning(cluster, policy):
    cluster.start(1)
    dataset = Dataset(cluster, "--duplicate-files", policy)
    parts = [dataset.deliver_file("day/a.dat")]
    client, gate = start_until_fault(cluster, dataset, "coordinator.late_files")
    (cluster.storage.root / "scans/day/a.dat").rename(cluster.storage.root / "scans/day/b.dat")
    parts.append(dataset.deliver_file("day/c.dat"))
    dataset.deliver_file("day/copy.dat.gz", parts[1])
    dataset.deliver_file("day/upload.dat", parts[0][:0])
    gate.open()
    assert client.wait_for_exit() == 0
    assert dataset.check_records(parts) == ""
    assert cluster.run_client("status")["jobs"][0]["next_steps"] == [
        f"`rangesort dataset status {dataset.url}` lists the files that are still pending"]
    parts.append(dataset.deliver_file("day/upload.dat"))
    dataset.run_sync()
    assert dataset.check_records(parts) == ""


def test_reordered_copy_is_read_once_and_leaves_no_output_or_failure(cluster, dataset):
    records = dataset.deliver_file("day/a.dat")
    dataset.run_sync()
    dataset.deliver_file("day/copy.dat", records[::-1])
    cluster.coordinators[0].restart("input.read=sleep:0")
    cluster.workers[0].restart("input.read=sleep:0")
    read_counts = []
    for _ in range(2):
        sync = dataset.start_sync("--verify-bytes", 0, faults="input.read=sleep:0")
        assert sync.wait_for_exit() == 0
        read_counts.append(cluster.count_faults("input.read"))
    assert read_counts[1] == read_counts[0] > 0
    assert "failed" not in [job["state"] for job in cluster.run_client("status")["jobs"]]
    assert sorted(os.listdir(cluster.storage.root / "sorted")) == ["_dataset", "day"]
    assert dataset.check_records([records]) == ""


def test_removal_of_a_refused_late_copy_leaves_no_unfinished_output(cluster, dataset):
    records = dataset.deliver_file("day/a.dat")
    dataset.run_sync()
    dataset.deliver_file("day/b.dat", np.vstack([make_scans(50), records]))
    dataset.run_sync(expected_status=4)
    dataset.delete_file("day/b.dat")
    dataset.run_command("acknowledge", "--file", dataset.get_file_url("day/b.dat"))
    dataset.run_sync()
    assert "failed" not in [job["state"] for job in cluster.run_client("status")["jobs"]]
    assert cluster.run_command("read", f"{dataset.url}/day*").stderr == ""


@pytest.mark.parametrize("new_path", ["1/b.dat", "2/b.dat"], ids=["misfiled", "restored"])
def test_file_that_vanished_after_its_preparation_is_pending_until_it_is_sorted(dataset, new_path):
    parts = [dataset.deliver_file(path) for path in ("1/a.dat", "2/a.dat", "2/b.dat")]
    dataset.run_sync("--through", "1", "--prepare")
    dataset.delete_file("2/b.dat")
    dataset.run_sync(expected_status=4)
    assert list_pending_files(dataset) == {"b.dat": "vanished"}
    dataset.deliver_file(new_path, parts[2])
    dataset.run_sync()
    assert dataset.check_records(parts if new_path == "2/b.dat" else
                                 [parts[0], parts[2], parts[1]]) == ""


@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_manifest_names_its_dataset_and_a_revision_has_format_version_3(dataset, compression):
    schema = json.loads((REPOSITORY / "docs/manifest.schema.json").read_text())
    for output, is_revision in (("day", False), ("day-revision-1", True)):
        dataset.deliver_file("day/a.dat")
        dataset.run_sync("--changed-files", "replace", "--compression", compression)
        manifest = read_manifest(Job(dataset.storage, None, output=f"sorted/{output}"))
        jsonschema.validate(manifest, schema)
        assert (manifest["format_version"] == 3) == is_revision
        assert [manifest["dataset"][name] for name in ("root", "partition", "supersedes_outputs")
                ] == ["..", "day", is_revision]
