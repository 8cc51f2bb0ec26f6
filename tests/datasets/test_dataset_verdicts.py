"""A pending file adds or removes records only by the operator's step, which works as printed."""

import numpy as np
import pytest

from support.datasets import Dataset, make_scans
from support.nights import DAYS
from support.pending_files import get_steps, list_pending_files, run_printed_command, run_step

FIRST, SECOND = DAYS[:2]
REPLACE = ("--changed-files", "replace")
ORIGINAL = f"{FIRST}/a.dat"


@pytest.fixture
def dataset(cluster):
    cluster.start(1)
    return Dataset(cluster)


@pytest.fixture
def records(dataset):
    """Those of ORIGINAL, which is sorted."""
    records = dataset.deliver_file(ORIGINAL)
    dataset.run_sync()
    return records


def check_pending(dataset, *entries, options=()):
    dataset.run_sync(*options, expected_status=4)
    assert list_pending_files(dataset) == list(entries)


@pytest.mark.all_storages
@pytest.mark.parametrize("outcome", ["keep", "replace", "add"])
@pytest.mark.parametrize("name", ["b.dat", "it's $a [1]*.dat"])
def test_each_step_for_a_grown_copy_has_its_stated_effect(dataset, records, name, outcome):
    path = f"{SECOND}/{name}"
    grown = dataset.deliver_file(path, np.vstack([records, make_scans(50)]))
    check_pending(dataset, (path, "overlapping"))
    run_step(dataset, path, outcome)
    dataset.run_sync()
    if outcome == "keep":  # It was the night's only file.
        assert "given up" in dataset.run_read("--strict", expected_status=1).stderr
        dataset.run_sync("--partition", SECOND, "--allow-empty")
    assert dataset.check_records(
        {"keep": [records], "replace": [grown], "add": [records, grown]}[outcome]) == ""


def test_overlap_follows_its_content_after_the_source_has_been_restored_and_deleted(dataset,
                                                                                    records):
    dataset.deliver_file(f"{FIRST}/cut.dat", records[:300])
    dataset.run_sync(expected_status=4)
    run_step(dataset, f"{FIRST}/cut.dat", "keep")
    dataset.withdraw_file(ORIGINAL)
    dataset.delete_file(ORIGINAL)
    dataset.run_command("restore", "--file", dataset.get_file_url(ORIGINAL))
    dataset.deliver_file(f"{SECOND}/renamed.dat.gz", records[:300])
    check_pending(dataset, (ORIGINAL, "vanished"), (f"{SECOND}/renamed.dat.gz", "overlapping"))
    dataset.check_records([])


def test_touched_copy_keeps_its_acknowledgement_among_many_late_files(dataset, records):
    dataset.deliver_file(f"{FIRST}/z.dat", records[:300])
    dataset.run_sync(expected_status=4)
    run_step(dataset, f"{FIRST}/z.dat", "keep")
    dataset.deliver_file(f"{FIRST}/z.dat", records[:300])
    late = [dataset.deliver_file(f"{FIRST}/{index:03}.dat") for index in range(100)]
    dataset.run_sync()
    assert dataset.check_records([records, *late]) == ""


def test_cut_copy_after_a_correction_of_all_records_is_pending(dataset, records):
    corrected = dataset.deliver_file(ORIGINAL)
    dataset.run_sync(*REPLACE)
    dataset.deliver_file(f"{FIRST}/cut.dat", records[:300])
    dataset.deliver_file(f"{SECOND}/whole.dat", records)
    check_pending(dataset, (f"{FIRST}/cut.dat", "overlapping"),
                  (f"{SECOND}/whole.dat", "overlapping"))
    dataset.check_records([corrected])


def test_revert_applies_after_three_corrections(dataset, records):
    for count in (1, 2, 3, 0):
        dataset.deliver_file(ORIGINAL, np.vstack([make_scans(5)[:count], records[count:]]))
        dataset.run_sync(*REPLACE)
    assert dataset.check_records([records]) == ""


def test_acknowledged_change_is_applied_only_after_its_restoration(dataset, records):
    changed = dataset.deliver_file(ORIGINAL)
    dataset.run_sync(expected_status=4)
    run_step(dataset, ORIGINAL, "keep")
    dataset.run_sync(*REPLACE, "--allow-overlap", "*.dat", "--duplicate-files", "keep")
    dataset.check_records([records])
    dataset.run_command("restore", "--file", dataset.get_file_url(FIRST), expected_status=2)
    dataset.run_command("restore", "--file", dataset.get_file_url(ORIGINAL))
    run_step(dataset, ORIGINAL, "replace")
    assert dataset.check_records([changed]) == ""


def test_recorded_admission_does_not_keep_both_contents_of_a_later_correction(dataset, records):
    parts = [records]
    for index in range(2):
        dataset.deliver_file(f"{SECOND}/copy-{index}.dat", parts[-1])
        dataset.run_sync()
        changed = dataset.deliver_file(ORIGINAL)
        check_pending(dataset, (ORIGINAL, "changed"), options=REPLACE)
        dataset.check_records(parts)
        run_step(dataset, ORIGINAL, "add")
        parts.append(changed)


@pytest.mark.parametrize("name", ["b.dat", "b [1]*.dat"])
def test_admission_does_not_cover_later_content_at_its_url(dataset, records, name):
    path = f"{FIRST}/{name}"
    dataset.deliver_file(path, records[:300])
    dataset.run_sync(expected_status=4)
    run_step(dataset, path, "add")
    dataset.deliver_file(path, np.vstack([records, make_scans(50)]))
    check_pending(dataset, (path, "overlapping"), options=REPLACE)
    dataset.check_records([records, records[:300]])


@pytest.mark.parametrize("is_misdelivered", [True, False])
@pytest.mark.parametrize("path", [f"{SECOND}/a.dat", f"{FIRST}/b.dat"])
def test_changed_copy_replaces_its_original_only_if_they_overlap(dataset, records, is_misdelivered,
                                                                 path):
    dataset.deliver_file(path, records)
    dataset.run_sync()
    changed = dataset.deliver_file(
        path, make_scans() if is_misdelivered else np.vstack([records[:-5], make_scans(5)]))
    check_pending(dataset, (path, "changed"), options=REPLACE)
    assert ("replace" in get_steps(dataset, path)) != is_misdelivered
    run_step(dataset, path, "add" if is_misdelivered else "replace")
    assert dataset.check_records([records, changed] if is_misdelivered else [changed]) == ""


def test_step_of_one_changed_file_names_the_others_that_it_replaces(dataset):
    paths = [f"{FIRST}/{name}.dat" for name in "abc"]
    old = [dataset.deliver_file(path) for path in paths]
    dataset.run_sync()
    new = [dataset.deliver_file(path, make_scans(400)) for path in paths]
    dataset.run_sync(expected_status=4)
    run_step(dataset, paths[2], "keep")
    assert get_steps(dataset, paths[0])["replace"]["files"] == [
        dataset.get_file_url(path) for path in paths[:2]]
    run_step(dataset, paths[0], "replace")
    assert dataset.check_records([old[2], *new[:2]]) == ""


def test_second_of_two_overlapping_corrections_has_a_step(dataset):
    paths = [f"{FIRST}/{name}.dat" for name in "ab"]
    for path in paths:
        dataset.deliver_file(path)
    dataset.run_sync()
    shared = make_scans()
    new = [dataset.deliver_file(path, np.vstack([shared, make_scans(50)])) for path in paths]
    for options in (REPLACE, ()):
        check_pending(dataset, (paths[1], "overlapping"), options=options)
    run_step(dataset, paths[1], "replace")
    assert dataset.check_records(new) == ""


def test_overlapping_correction_waits_as_changed_once_its_old_content_has_a_copy(dataset, records):
    other = dataset.deliver_file(f"{FIRST}/b.dat")
    dataset.run_sync()
    dataset.deliver_file(ORIGINAL, other[:300])
    check_pending(dataset, (ORIGINAL, "overlapping"), options=REPLACE)
    dataset.deliver_file(f"{FIRST}/copy.dat", records)
    check_pending(dataset, (ORIGINAL, "changed"))
    dataset.withdraw_file(ORIGINAL, expected_status=None)
    assert "twice" in get_steps(dataset, ORIGINAL)["add"]["effect"]
    run_step(dataset, ORIGINAL, "add")
    assert dataset.check_records([other, other[:300]]) == ""


def test_correction_of_a_file_whose_copy_is_archived_has_a_step(dataset, records):
    dataset.deliver_file(f"{SECOND}/copy.dat", records)
    dataset.run_sync()
    dataset.archive_input(SECOND)
    corrected = dataset.deliver_file(ORIGINAL)
    check_pending(dataset, (ORIGINAL, "changed"), options=REPLACE)
    run_step(dataset, ORIGINAL, "replace")
    assert dataset.check_records([corrected]) == ""


def test_alias_beyond_a_narrowed_scope_is_sorted_by_its_step(dataset, records):
    dataset.deliver_file(f"{SECOND}/a.dat", records)
    dataset.run_sync()
    check_pending(dataset, (f"{SECOND}/a.dat", "orphaned"),
                  options=("--identity-scope", "partition"))
    run_step(dataset, f"{SECOND}/a.dat", "add")
    assert dataset.check_records([records], "--partition", SECOND) == ""


@pytest.mark.parametrize("returns", [False, True])
def test_archived_alias_beyond_a_narrowed_scope_is_pending(dataset, records, returns):
    path = f"{SECOND}/a.dat"
    dataset.deliver_file(path, records)
    dataset.run_sync()
    dataset.archive_input(SECOND)
    for options in (("--identity-scope", "partition"), ()):
        check_pending(dataset, (path, "orphaned"), options=options)
    assert list(get_steps(dataset, path)) == ["keep"]
    if returns:
        dataset.deliver_file(path, records)
        check_pending(dataset, (path, "orphaned"))
    run_step(dataset, path, "add" if returns else "keep")
    dataset.run_sync()
    dataset.check_records([records] if returns else [], "--partition", SECOND, "--strict")


@pytest.mark.parametrize("is_archived", [False, True])
def test_late_file_with_the_name_of_a_deleted_one_in_another_directory_is_pending(dataset,
                                                                                  is_archived):
    old, other = (dataset.deliver_file(f"{FIRST}/north/{name}.dat") for name in "ab")
    dataset.run_sync()
    for name in "ab" if is_archived else "a":
        dataset.delete_file(f"{FIRST}/north/{name}.dat")
    path = f"{FIRST}/south/a.dat.gz"
    late = dataset.deliver_file(path, make_scans(400))
    if not is_archived:
        check_pending(dataset, (path, "ambiguous"))
        run_step(dataset, path, "replace")
    dataset.run_sync()
    assert dataset.check_records([old, other, late] if is_archived else [other, late]) == ""


@pytest.mark.parametrize("name, record_count, is_archived, is_suspected", [
    ("new_a.dat.gz", 400, True, True), ("z.dat", 500, False, True), ("z.dat", 400, False, False),
    ("a2.dat", 500, True, False)])
def test_late_file_that_may_correct_a_deleted_one_is_pending(dataset, name, record_count,
                                                             is_archived, is_suspected):
    old, other = dataset.deliver_file(ORIGINAL), dataset.deliver_file(f"{FIRST}/b.dat")
    dataset.run_sync()
    dataset.archive_input(FIRST) if is_archived else dataset.delete_file(ORIGINAL)
    late = dataset.deliver_file(f"{FIRST}/{name}", make_scans(record_count))
    if is_suspected:
        check_pending(dataset, (f"{FIRST}/{name}", "ambiguous"))
        run_step(dataset, f"{FIRST}/{name}", "replace")
    dataset.run_sync()
    assert dataset.check_records([other, late] if is_suspected else [old, other, late]) == ""


@pytest.mark.parametrize("returns", [False, True])
def test_late_file_that_is_removed_before_it_is_sorted_has_vanished(dataset, records, returns):
    path = f"{FIRST}/late.dat"
    late = dataset.deliver_file(path)
    dataset.start_sync(faults="dataset.after_begin=kill").wait_for_kill("dataset.after_begin")
    dataset.run_command("abort")
    dataset.delete_file(path)
    check_pending(dataset, (path, "vanished"))
    dataset.deliver_file(path, late) if returns else run_step(dataset, path, "keep")
    dataset.run_sync()
    assert dataset.check_records([records, late] if returns else [records]) == ""


@pytest.mark.all_storages
def test_refused_names_hold_back_no_late_file(dataset, records):
    refused_paths = [f"{FIRST}/{name}" for name in ("b.dat.bak", "c.dat~", "d.tmp")]
    for path in (*refused_paths[:2], f"{refused_paths[2]}/e.dat"):
        dataset.deliver_file(path)
    late = dataset.deliver_file(f"{FIRST}/late.dat")
    for _ in range(2):
        check_pending(dataset, *((path, "late") for path in refused_paths))
    dataset.check_records([records, late])
    for path in refused_paths:
        run_step(dataset, path, "keep")
    dataset.run_sync()
    assert dataset.check_records([records, late]) == ""


@pytest.mark.parametrize("name", ["a.dat", "a.dat.gz"])
def test_step_accepts_another_record_count(dataset, records, name):
    short = dataset.deliver_file(f"{SECOND}/{name}")
    assert dataset.run_sync("--expect-records", 501, expected_status=None).returncode in (1, 2)
    run_step(dataset, SECOND, "add")
    assert dataset.check_records([records, short]) == ""


def test_step_sorts_a_night_before_the_first_partition(dataset):
    parts = [dataset.deliver_file(f"{day}/a.dat") for day in (FIRST, SECOND)]
    dataset.run_sync("--partition", SECOND)
    check_pending(dataset, (FIRST, "missed"))
    run_step(dataset, FIRST, "add")
    assert dataset.check_records(parts) == ""


@pytest.mark.parametrize("start, end", [(0, 300), (200, 500)], ids=["head", "tail"])
def test_cut_copy_of_a_distant_partition_is_pending(dataset, start, end):
    parts = [dataset.deliver_file(f"{index:02}/a.dat") for index in range(34)]
    dataset.run_sync()
    dataset.deliver_file("33/cut.dat", parts[0][start:end])
    check_pending(dataset, ("33/cut.dat", "overlapping"))


@pytest.mark.parametrize("is_first_quoted", [False, True])
@pytest.mark.parametrize("line_end, quote", [("\r\n", ""), ("\n", '"'), ("\r\n", '"')])
def test_text_copy_with_other_quotes_or_line_ends_waits_for_its_step(cluster, line_end, quote,
                                                                     is_first_quoted):
    def write_rows(path, line_end, quote):
        rows = [("id", "cents"), *((f"P{index}", index) for index in range(100))]
        text = "".join(",".join(f"{quote}{value}{quote}" for value in row) + line_end
                       for row in rows)
        dataset.storage.write_file(dataset.get_file_path(path), text.encode())

    def run_sync(expected_status):
        cluster.run_command("dataset", "sync", "--input", dataset.get_file_url("{partition}"),
                            "--output", dataset.url, "--key", "id", "--workers", 1,
                            expected_status=expected_status)

    dataset = Dataset(cluster)
    styles = [("\n", ""), (line_end, quote)][::-1 if is_first_quoted else 1]
    write_rows(f"{FIRST}/a.csv", *styles[0])
    run_sync(0)
    write_rows(f"{SECOND}/b.csv", *styles[1])
    run_sync(4)
    assert list_pending_files(dataset) == [(f"{SECOND}/b.csv", "overlapping")]
    run_step(dataset, f"{SECOND}/b.csv", "add")
    assert dataset.run_read("--no-header").stdout.count(b"\n") == 200


def test_copy_of_two_files_replaces_them_only_after_a_withdrawal(dataset):
    parts = [dataset.deliver_file(f"{FIRST}/{name}.dat") for name in "ab"]
    dataset.run_sync()
    path = f"{FIRST}/day.dat"
    joined = dataset.deliver_file(path, np.vstack([*parts, make_scans(50)]))
    check_pending(dataset, (path, "overlapping"))
    assert list(get_steps(dataset, path)) == ["keep", "add"]
    dataset.withdraw_file(f"{FIRST}/b.dat", expected_status=None)
    check_pending(dataset, (path, "overlapping"))
    run_step(dataset, path, "replace")
    assert dataset.check_records([joined]) == ""


@pytest.mark.parametrize("day, has_other_file", [(FIRST, False), (SECOND, False), (SECOND, True)])
def test_outdated_step_does_not_repeat_records(dataset, records, day, has_other_file):
    paths = [f"{FIRST}/b.dat", f"{day}/c.dat"]
    grown = [dataset.deliver_file(path, np.vstack([records, make_scans(50)])) for path in paths]
    check_pending(dataset, *((path, "overlapping") for path in paths))
    outdated_step = get_steps(dataset, paths[1])["replace"]
    run_step(dataset, paths[0], "replace")
    others = [dataset.deliver_file(f"{day}/other.dat")] if has_other_file else []
    for command in outdated_step["commands"]:
        run_printed_command(dataset, command)
    assert list_pending_files(dataset) == [(paths[1], "overlapping")]
    dataset.check_records([grown[0], *others])
    run_step(dataset, paths[1], "replace")
    assert dataset.check_records([*others, grown[1]]) == ""


@pytest.mark.parametrize("is_withdrawn_content", [False, True])
def test_step_warns_if_a_change_overlaps_another_file(dataset, records, is_withdrawn_content):
    path = f"{FIRST}/c.dat"
    dataset.deliver_file(path)
    dataset.run_sync()
    dataset.withdraw_file(path)
    grown = dataset.deliver_file(f"{FIRST}/b.dat", np.vstack([records, make_scans(50)]))
    dataset.run_sync(expected_status=4)
    run_step(dataset, f"{FIRST}/b.dat", "replace")
    changed = dataset.deliver_file(path, records if is_withdrawn_content else records[:300])
    check_pending(dataset, (path, "changed"))
    assert "twice" in get_steps(dataset, path)["add"]["effect"]
    run_step(dataset, path, "add")
    assert dataset.check_records([grown, changed]) == ""


def test_held_correction_that_overlaps_another_file_has_no_replace_step(dataset, records):
    other = dataset.deliver_file(f"{FIRST}/b.dat")
    dataset.deliver_file(f"{SECOND}/copy.dat", records)
    dataset.run_sync()
    dataset.deliver_file(ORIGINAL, np.vstack([records, other]))
    check_pending(dataset, (ORIGINAL, "changed"))
    assert list(get_steps(dataset, ORIGINAL)) == ["keep", "add"]
