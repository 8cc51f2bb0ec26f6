"""`dataset sync`: partitions, late files, copies, pending files, and their options."""

import hashlib
import gzip
import json
import shutil

import numpy as np
import pytest

from support.datasets import Dataset, check_sorted_content, make_scans
from support.pending_files import list_pending_files
from support.records import KEY

FIRST, SECOND, THIRD = "2027-03-01", "2027-03-02", "2027-03-03"


@pytest.fixture
def dataset(cluster):
    cluster.start(1, faults="map.start=sleep:0")
    return Dataset(cluster)


def get_actions(dataset, *options, **arguments):
    result = json.loads(dataset.run_sync("--json", *options, **arguments).stdout)
    return {partition["name"]: partition["action"] for partition in result["partitions"]}


def run_templates(dataset, inputs, output, *options, **arguments):
    urls = [part for path in inputs for part in ("--input", dataset.storage.get_url(path))]
    return dataset.cluster.run_command(
        "dataset", "sync", *dataset.get_cluster_options(), *urls, "--output",
        dataset.storage.get_url(output), "--key", KEY, *options, **arguments)


def check_sync_is_idle(dataset, *options, expected_status=0):
    """Checks that a sync reads no input, appends nothing, and needs no coordinator."""
    version = dataset.get_version()
    arguments = dataset.get_sync_arguments(*options)
    arguments[arguments.index("--coordinator") + 1] = dataset.cluster.reserve_address()
    if dataset.storage.name == "posix":
        trace_path = dataset.cluster.directory / "trace"
        dataset.cluster.prefix = ("strace", "-f", "-e", "trace=open,openat", "-o", trace_path)
    dataset.cluster.run_command(*arguments, expected_status=expected_status)
    if dataset.cluster.prefix:
        dataset.cluster.prefix = ()
        assert ".urls" in trace_path.read_text()
        assert [line for line in trace_path.read_text().splitlines()
                if ".dat" in line and f"{dataset.url}/" not in line] == []
    assert dataset.get_version() == version


@pytest.mark.all_storages
def test_sorts_new_partitions_and_late_files(dataset):
    first = dataset.deliver_file(f"{FIRST}/b.dat.gz")
    second = dataset.deliver_file(f"{SECOND}/a.dat")
    assert get_actions(dataset) == {FIRST: "sort", SECOND: "sort"}
    late = dataset.deliver_file(f"{FIRST}/a.dat.zst")
    assert get_actions(dataset) == {FIRST: "sort", SECOND: "none"}
    assert dataset.list_outputs() == [FIRST, f"{FIRST}-late-1", SECOND]
    dataset.check_records([first, late, second])
    check_sync_is_idle(dataset)


@pytest.mark.all_storages
def test_sorts_on_this_machine_and_leaves_no_work_directory(cluster):
    dataset = Dataset(cluster)
    parts = [dataset.deliver_file(f"{day}/a.dat") for day in (FIRST, SECOND)]
    dataset.run_sync()
    dataset.check_records(parts)
    assert not list(cluster.directory.parent.rglob(".rangesort-sort-*"))


@pytest.mark.all_storages
def test_copies_and_touched_files_are_recorded_once_without_an_output(dataset):
    records = dataset.deliver_file(f"{FIRST}/a.dat.gz")
    other = dataset.deliver_file(f"{SECOND}/a.dat")
    dataset.run_sync()
    dataset.storage.write_file(dataset.get_file_path(f"{FIRST}/a.dat.gz"),
                               gzip.compress(records.tobytes(), compresslevel=0))
    dataset.deliver_file(f"{SECOND}/copy.dat", records[::-1])
    dataset.deliver_file(f"{SECOND}/empty.dat.gz", records[:0])
    assert get_actions(dataset) == {FIRST: "record", SECOND: "record"}
    assert dataset.list_outputs() == [FIRST, SECOND]
    dataset.check_records([records, other])
    check_sync_is_idle(dataset)


@pytest.mark.parametrize("has_new_file", [False, True])
def test_first_job_of_a_partition_drops_its_copies(dataset, has_new_file):
    parts = [dataset.deliver_file(f"{FIRST}/a.dat")]
    dataset.deliver_file(f"{SECOND}/a.dat", parts[0])
    if has_new_file:
        parts.append(dataset.deliver_file(f"{SECOND}/b.dat"))
    dataset.run_sync()
    assert dataset.list_outputs() == [FIRST, SECOND]
    dataset.check_records(parts)
    check_sync_is_idle(dataset)


def test_copy_behind_many_new_late_files_is_found_by_the_job(dataset):
    parts = [dataset.deliver_file(f"{FIRST}/a.dat")]
    dataset.run_sync()
    parts += [dataset.deliver_file(f"{FIRST}/b{index:02}.dat") for index in range(20)]
    dataset.deliver_file(f"{FIRST}/c.dat", parts[0])
    dataset.deliver_file(f"{FIRST}/d.dat", parts[1])
    dataset.deliver_file(f"{FIRST}/e.dat", parts[2][:400])
    dataset.run_sync(expected_status=4)
    assert list_pending_files(dataset) == [(f"{FIRST}/e.dat", "overlapping")]
    dataset.check_records(parts)
    check_sync_is_idle(dataset, expected_status=4)


@pytest.mark.parametrize("reason", ["changed", "overlapping", "expired", "omitted"])
@pytest.mark.parametrize("name", ["a.dat", "a.dat.gz"])
def test_pending_file_is_read_once_and_can_be_acknowledged(dataset, reason, name):
    records = dataset.deliver_file(f"{FIRST}/{name}")
    dataset.run_sync()
    path = f"{FIRST}/{name}" if reason == "changed" else f"{FIRST}/late-{name}"
    if reason == "expired":
        dataset.run_command("expire", "--partition", FIRST)
    dataset.deliver_file(path, records[:400] if reason == "overlapping" else None,
                         cut_bytes=7 * (reason == "omitted"))
    assert dataset.get_file_url(path) in dataset.run_sync(expected_status=4).stderr
    assert list_pending_files(dataset) == [(path, reason)]
    check_sync_is_idle(dataset, expected_status=4)
    dataset.run_command("acknowledge", "--file", dataset.get_file_url(path))
    check_sync_is_idle(dataset)
    if reason != "expired":
        dataset.check_records([records])


def test_file_that_only_a_map_finds_malformed_is_mapped_once(cluster):
    cluster.start(1)
    dataset = Dataset(cluster, "--record-terminator", "lf", "--max-bad-files", 1)
    lines = np.frombuffer(b"".join(b"%099d\n" % index for index in range(50_000)), np.uint8)
    good, bad = np.split(lines.reshape(-1, 100).copy(), [100])
    bad[-1, -1] = ord("x")
    dataset.deliver_file(f"{FIRST}/a.dat", good)
    dataset.deliver_file(f"{FIRST}/b.dat", bad)
    dataset.run_sync(expected_status=4)
    assert list_pending_files(dataset) == [(f"{FIRST}/b.dat", "omitted")]
    check_sync_is_idle(dataset, expected_status=4)


@pytest.mark.parametrize("options", [("--allow-overlap", "b.dat"), ("--duplicate-files", "keep")])
def test_overlapping_file_is_sorted_once_it_is_allowed(dataset, options):
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync()
    grown = dataset.deliver_file(f"{SECOND}/b.dat", np.vstack([records, make_scans(20)]))
    dataset.run_sync(expected_status=4)
    dataset.check_records([records])
    dataset.run_sync(*options)
    dataset.check_records([records, grown])
    check_sync_is_idle(dataset)


@pytest.mark.parametrize("name", ["a.dat", "a.dat.gz"])
def test_copy_is_compared_without_its_header_and_trailer(cluster, name):
    cluster.start(1)
    dataset = Dataset(cluster, "--header-bytes", 3, "--trailer-bytes", 100)
    records = make_scans()
    for path in (f"{FIRST}/{name}", f"{FIRST}/copy-{name}"):
        dataset.deliver_file(path, np.vstack([records, make_scans(1)]), header=b"HDR")
        dataset.run_sync()
    dataset.check_records([records])
    check_sync_is_idle(dataset)


@pytest.mark.parametrize("deleted_name", ["a.dat", "SHA256SUMS"])
def test_checksum_file_that_arrives_later_is_verified_once(dataset, deleted_name):
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync()
    for content, expected_status in ((b"other", 4), (records.tobytes(), 0)):
        line = f"{hashlib.sha256(content).hexdigest()}  a.dat\n"
        dataset.storage.write_file(dataset.get_file_path(f"{FIRST}/SHA256SUMS"), line.encode())
        dataset.run_sync(expected_status=expected_status)
        check_sync_is_idle(dataset, expected_status=expected_status)
    dataset.delete_file(f"{FIRST}/{deleted_name}")
    check_sync_is_idle(dataset, "--require-checksums")
    dataset.check_records([records])


@pytest.mark.parametrize("is_repair", [False, True])
@pytest.mark.parametrize("is_copy", [False, True])
def test_repair_of_an_omitted_file_is_decided_by_its_checksum_file(dataset, is_repair, is_copy):
    first = dataset.deliver_file(f"{FIRST}/a.dat")
    delivered = first if is_copy else make_scans()
    intended = dataset.deliver_file(f"{FIRST}/b.dat", delivered if is_repair else None, cut_bytes=1)
    line = f"{hashlib.sha256(intended.tobytes()).hexdigest()}  b.dat\n"
    dataset.storage.write_file(dataset.get_file_path(f"{FIRST}/b.dat.sha256"), line.encode())
    dataset.run_sync("--max-bad-files", 1, expected_status=4)
    dataset.deliver_file(f"{FIRST}/b.dat", delivered)
    dataset.run_sync(expected_status=0 if is_repair else 4)
    warnings = dataset.check_records([first] + [delivered] * (is_repair and not is_copy))
    assert ("b.dat" in warnings) != is_repair


def test_reused_undated_name_is_no_repair_for_an_earlier_partition(dataset):
    inputs = ["scans/{date}", "scans/inbox"]
    parts = [dataset.deliver_file(f"{FIRST}/a.dat")]
    dataset.deliver_file("inbox/b.dat", cut_bytes=1)
    run_templates(dataset, inputs, "sorted", "--max-bad-files", 1, expected_status=4)
    parts += [dataset.deliver_file(path) for path in (f"{SECOND}/a.dat", "inbox/b.dat")]
    run_templates(dataset, inputs, "sorted", expected_status=4)
    assert list_pending_files(dataset) == [("inbox/b.dat", "omitted")]
    dataset.check_records(parts)


def test_unlisted_file_is_sorted_once_checksums_are_no_longer_required(dataset):
    parts = [dataset.deliver_file(f"{FIRST}/a.dat")]
    dataset.run_sync()
    parts.append(dataset.deliver_file(f"{FIRST}/b.dat"))
    dataset.run_sync("--require-checksums", expected_status=4)
    dataset.run_sync()
    dataset.check_records(parts)


def test_partition_scope_sorts_equal_files_once_in_each_partition(dataset):
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync("--identity-scope", "partition")
    dataset.deliver_file(f"{FIRST}/b.dat", records)
    dataset.deliver_file(f"{SECOND}/a.dat", records)
    dataset.run_sync()
    dataset.check_records([records, records])


def test_selects_partitions_by_name_and_from_the_first_one_on(dataset):
    parts = [dataset.deliver_file(f"{day}/a.dat") for day in (FIRST, SECOND, THIRD)]
    assert get_actions(dataset, "--partition", "*-02") == {SECOND: "sort"}
    assert FIRST in dataset.run_sync("--through", SECOND, expected_status=4).stderr
    dataset.check_records(parts[1:2])
    dataset.run_command("acknowledge", "--file", dataset.get_file_url(FIRST))
    assert get_actions(dataset) == {FIRST: "none", SECOND: "none", THIRD: "sort"}
    assert get_actions(dataset, "--partition", FIRST) == {FIRST: "sort"}
    dataset.check_records(parts)


def test_partitions_without_dates_have_no_first_one(dataset):
    second = dataset.deliver_file("b/a.dat")
    dataset.run_sync()
    first = dataset.deliver_file("a/a.dat")
    dataset.deliver_file("c.tmp/a.dat")
    dataset.run_sync()
    dataset.check_records([first, second])


def test_prepared_partition_is_published_later_without_a_second_map(dataset):
    parts = [dataset.deliver_file(f"{day}/a.dat") for day in (FIRST, SECOND)]
    assert get_actions(dataset, "--through", FIRST, "--prepare") == {FIRST: "sort",
                                                                     SECOND: "prepare"}
    dataset.check_records(parts[:1])
    map_count = dataset.cluster.count_faults("map.start")
    dataset.run_sync()
    dataset.check_records(parts)
    assert dataset.cluster.count_faults("map.start") == map_count == 2


def test_prepared_files_that_all_vanish_are_pending_until_they_are_sorted(dataset):
    parts = [dataset.deliver_file(f"{day}/a.dat") for day in (FIRST, SECOND)]
    dataset.run_sync("--through", FIRST, "--prepare")
    dataset.delete_file(f"{SECOND}/a.dat")
    dataset.run_sync(expected_status=4)
    assert list_pending_files(dataset) == [(f"{SECOND}/a.dat", "vanished")]
    dataset.deliver_file(f"{THIRD}/moved.dat", parts[1])
    dataset.run_sync()
    dataset.check_records(parts)


def test_dry_run_prints_the_actions_and_writes_nothing(dataset):
    dataset.deliver_file(f"{FIRST}/a.dat")
    assert get_actions(dataset, "--dry-run") == {FIRST: "sort"}
    assert dataset.storage.list_files("sorted") == []
    dataset.run_sync()
    paths = dataset.storage.list_files("sorted")
    dataset.deliver_file(f"{FIRST}/a.dat")
    assert get_actions(dataset, "--dry-run") == {FIRST: "record"}
    assert get_actions(dataset, "--dry-run", "--changed-files", "replace") == {FIRST: "retract"}
    assert get_actions(dataset, "--dry-run", "--changed-files", "replace",
                       "--corrections", "rebuild") == {FIRST: "rebuild"}
    assert dataset.storage.list_files("sorted") == paths


@pytest.mark.all_storages
@pytest.mark.parametrize(("template", "paths", "output", "names"), [
    ("{year}/{month}/{day}", ["2026/12/31/a.dat", "2027/1/1/a.dat"], "sorted",
     ["2026-12-31", "2027-01-01"]),
    ("*/{partition}", [f"north/{FIRST}/a.dat", f"south/{SECOND}/a.dat"],
     "sorted/{year}/{-month}/{partition}", [f"2027/3/{FIRST}", f"2027/3/{SECOND}"]),
    ("*-{date}.dat", [f"a-{FIRST}.dat", f"b-{SECOND}.dat"], "sorted/night-{partition}",
     [f"night-{FIRST}", f"night-{SECOND}"])])
def test_templates_name_inputs_and_outputs(dataset, template, paths, output, names):
    parts = [dataset.deliver_file(path) for path in paths]
    for _ in range(2):
        run_templates(dataset, [f"scans/{template}"], output)
        assert dataset.list_outputs() == names
    dataset.check_records(parts)


def test_undated_input_belongs_to_the_newest_partition(dataset):
    inputs = ["scans/2{partition}", "scans/inbox"]
    parts = [dataset.deliver_file(path) for path in ("21/a.dat", "22/a.dat", "inbox/a.dat",
                                                     "inbox/b.dat")]
    run_templates(dataset, inputs, "sorted")
    dataset.check_records(parts[1:], "--partition", "2")
    later = [dataset.deliver_file(path) for path in ("23/a.dat", "inbox/a.dat")]
    run_templates(dataset, inputs, "sorted")
    dataset.check_records(later, "--partition", "3")
    dataset.check_records(parts + later)


def test_named_partition_may_have_only_an_undated_input(dataset):
    records = dataset.deliver_file("inbox/a.dat")
    run_templates(dataset, ["scans/inbox"], "sorted", "--partition", FIRST)
    assert dataset.list_outputs() == [FIRST]
    dataset.check_records([records])


def test_late_files_are_found_in_a_moved_input_and_in_an_earlier_one(dataset):
    parts = [dataset.deliver_file(f"{FIRST}/a.dat")]
    dataset.run_sync()
    shutil.copytree(dataset.get_file_url(""), dataset.storage.get_url("moved"))
    moved = Dataset(dataset.cluster, input_directory="moved")
    parts += [dataset.deliver_file(f"{FIRST}/b.dat"), moved.deliver_file(f"{FIRST}/c.dat")]
    moved.run_sync()
    dataset.check_records(parts)


def test_late_files_have_the_format_and_exclusions_of_their_partition(dataset):
    first = dataset.deliver_file(f"{FIRST}/a.dat", header=b"HEAD")
    dataset.run_sync("--header-bytes", 4, "--exclude", "test-*")
    late = dataset.deliver_file(f"{FIRST}/b.dat", header=b"HEAD")
    excluded = dataset.deliver_file(f"{FIRST}/test-1.dat", header=b"HEAD")
    second = dataset.deliver_file(f"{SECOND}/test-2.dat")
    dataset.run_sync()
    dataset.check_records([first, late, second])
    dataset.run_sync("--end-exclusion", "test-*")
    dataset.check_records([first, late, excluded, second])


def test_archived_partition_stays_but_an_absent_input_root_is_unavailable(dataset):
    parts = [dataset.deliver_file(f"{day}/a.dat") for day in (FIRST, SECOND)]
    dataset.run_sync()
    dataset.archive_input(FIRST)
    check_sync_is_idle(dataset)
    dataset.archive_input("")
    assert "does not exist" in dataset.run_sync(expected_status=3).stderr
    dataset.check_records(parts)


def test_refused_partition_is_missed_and_holds_back_no_other(dataset):
    dataset.deliver_file(f"{FIRST}/a.dat", cut_bytes=1)
    second = dataset.deliver_file(f"{SECOND}/a.dat")
    dataset.run_sync(expected_status=4)
    assert list_pending_files(dataset) == [(FIRST, "missed")]
    dataset.run_sync("--partition", FIRST, expected_status=2)
    first = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync()
    dataset.check_records([first, second])


@pytest.mark.parametrize(("template", "options", "message"), [
    ("scans/{night}", (), "{night} is none of the placeholders"),
    ("absent/{partition}", (), "does not exist"),
    ("scans/{year}", (), "matches no partition"),
    ("scans/{partition}", ("--partition", "2028-*"), "matches no selected partition"),
    ("scans/{partition}", ("--rebuild", FIRST), "names no partition"),
    ("scans/{partition}", ("--prepare",), "needs --through"),
    ("scans/{partition}", ("--record-size", 8), "record_size=8")])
def test_invalid_command_creates_no_dataset(cluster, template, options, message):
    dataset = Dataset(cluster)
    dataset.deliver_file(f"{FIRST}/a.dat")
    assert message in run_templates(dataset, [template], "sorted", *options,
                                    expected_status=2).stderr
    assert dataset.storage.list_files("sorted") == []


def test_configuration_of_a_dataset_also_serves_its_merge(dataset, tmp_path):
    config_path = tmp_path / "nightly.toml"
    config_path.write_text(f'key = "{KEY}"\nchanged_files = "replace"\nretention = "1ms"\n'
                           'corrections = "rebuild"\n')
    for _ in range(2):
        records = dataset.deliver_file(f"{FIRST}/a.dat")
        dataset.run_sync("--config", config_path)
    dataset.run_command("vacuum")
    assert dataset.list_outputs() == [f"{FIRST}-revision-1"]
    month_url = dataset.storage.get_url("month")
    dataset.cluster.run_client("submit", "--config", config_path, "--input",
                               f"{dataset.url}/2027-03-*", "--output", month_url)
    check_sorted_content(dataset.cluster.run_command("read", month_url).stdout, [records])


def test_root_with_other_files_is_refused(dataset):
    dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.storage.write_file("sorted/notes.txt", b"")
    assert "dataset init" in dataset.run_sync(expected_status=2).stderr


def test_zstd_input_and_output_with_the_least_memory(cluster):
    """The source column and the encoder leave a task less memory than in any other job."""
    cluster.start(2, memory="16MiB")
    dataset = Dataset(cluster, "--compression", "zstd", "--ranges", 4)
    parts = [dataset.deliver_file(f"day/{name}.dat.zst", make_scans(30_000)) for name in "ab"]
    dataset.run_sync()
    dataset.check_records(parts)
