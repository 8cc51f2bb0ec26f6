"""A file counts as held for its version or its job's purpose, never for its URL alone."""

import pytest

import rangesort
from support.checker import read_manifest
from support.inputs import InputTree
from support.outputs import serialize_manifest
from support.reader_warnings import list_warnings

pytestmark = pytest.mark.usefixtures("storage_environment")

FUTURE_TIME = "2100-01-01T00:00:00.000Z"


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


def run_job(tree, inputs, output, *excluded_outputs, options=()):
    """Returns the manifest."""
    job = tree.create_job(inputs, output, options=[
        "--max-bad-files", 1, *options,
        *(f"--exclude-sorted={tree.get_url(path)}" for path in excluded_outputs)])
    tree.submit(job, expected_status=0)
    return read_manifest(job)


def read_warnings(tree, *outputs):
    return "\n".join(list_warnings(tree.cluster, *map(tree.get_url, outputs)))


def sort_night_with_bad_file(tree, output, *excluded_outputs):
    tree.write_files(f"inbox/{output}.dat")
    tree.storage.write_file("inbox/b.dat", b"bad")
    run_job(tree, ["inbox"], output, *excluded_outputs)


def sort_night_with_late_file(tree):
    """A merge lists the late file, which needs no race with a commit."""
    tree.write_files("inbox/a.dat")
    run_job(tree, ["inbox"], "first")
    tree.write_files("inbox/b.dat")
    assert run_job(tree, ["first"], "night")["late_files"] == [tree.get_url("inbox/b.dat")]


def step_clock(tree, output, manifest):
    tree.storage.write_file(f"{output}/_manifest.json",
                            serialize_manifest({**manifest, "submit_time": FUTURE_TIME}))


@pytest.mark.parametrize("inputs, excluded_outputs", [
    (["inbox"], ["01"]), (["inbox/02.dat", "inbox/b.dat"], ["01"]), (["inbox/b.dat"], [])],
    ids=["directory", "named files", "only that name"])
def test_next_night_in_an_emptied_directory_does_not_hide_an_omitted_file(tree, inputs,
                                                                          excluded_outputs):
    sort_night_with_bad_file(tree, "01")
    tree.storage.delete_directory("inbox")
    tree.write_files("inbox/02.dat", "inbox/b.dat")
    run_job(tree, inputs, "02", *excluded_outputs)
    assert "omitted_files" in read_warnings(tree, "01", "02")
    assert len(run_job(tree, ["01", "02"], "month")["omitted_files"]) == 1


@pytest.mark.all_storages
def test_next_night_of_a_cumulative_input_holds_the_repaired_file(tree):
    sort_night_with_bad_file(tree, "01")
    tree.write_files("inbox/02.dat", "inbox/b.dat")
    run_job(tree, ["inbox"], "02", "01")
    assert read_warnings(tree, "01", "02") == ""
    assert run_job(tree, ["01", "02"], "month")["omitted_files"] == []


def test_late_output_holds_the_repaired_file_of_an_archived_night(tree):
    sort_night_with_bad_file(tree, "01")
    tree.storage.delete_directory("inbox")
    tree.write_files("inbox/b.dat")
    run_job(tree, ["inbox"], "01-late-1", "01")
    assert "omitted_files" not in read_warnings(tree, "01", "01-late-1")


def test_repair_of_one_night_does_not_hide_the_omitted_file_of_another(tree):
    for night in ("01", "02"):
        sort_night_with_bad_file(tree, night)
        tree.storage.delete_directory("inbox")
    run_job(tree, ["01", "02"], "month")
    tree.write_files("inbox/b.dat")
    run_job(tree, ["inbox"], "01-late-1", "01")
    assert "omitted_files: file_count=1" in read_warnings(tree, "month", "01-late-1")


@pytest.mark.all_storages
@pytest.mark.parametrize("is_replaced", [False, True], ids=["same file", "reused name"])
def test_merge_holds_a_late_file_only_in_its_version(tree, is_replaced):
    sort_night_with_late_file(tree)
    tree.storage.delete_file("inbox/a.dat")
    tree.write_files("inbox/c.dat", *["inbox/b.dat"] * is_replaced)
    assert len(run_job(tree, ["night", "inbox"], "merged")["late_files"]) == is_replaced
    run_job(tree, ["inbox"], "next")
    assert ("late_files" in read_warnings(tree, "night", "next")) == is_replaced


def test_two_months_do_not_report_a_late_file_that_the_second_holds(tree):
    tree.write_files("inbox/a.dat")
    run_job(tree, ["inbox"], "03-31")
    tree.write_files("inbox/b.dat")
    run_job(tree, ["inbox"], "04-01", "03-31")
    assert run_job(tree, ["03-31"], "march")["late_files"]
    run_job(tree, ["04-01"], "april")
    assert read_warnings(tree, "march", "april") == ""


def test_merge_of_a_month_recognizes_the_late_output_of_a_night(tree):
    sort_night_with_late_file(tree)
    assert run_job(tree, ["night"], "quarter")["late_files"]
    run_job(tree, ["inbox"], "first-late-1", "first")
    assert read_warnings(tree, "quarter", "first-late-1") == ""


def test_clock_step_does_not_hide_a_file_whose_url_an_earlier_job_named(tree):
    tree.write_files("inbox/b.dat")
    step_clock(tree, "earlier", run_job(tree, ["inbox/b.dat"], "earlier"))
    sort_night_with_bad_file(tree, "later")
    assert "inbox/b.dat" in read_warnings(tree, "earlier", "later")


def test_clock_step_does_not_hide_the_omitted_file_of_a_night_that_was_sorted_again(tree):
    sort_night_with_bad_file(tree, "01")
    tree.write_files("inbox/b.dat")
    step_clock(tree, "01-late-1", run_job(tree, ["inbox"], "01-late-1", "01"))
    tree.storage.delete_directory("01")
    sort_night_with_bad_file(tree, "01")
    assert "inbox/b.dat" in read_warnings(tree, "01", "01-late-1")


def test_clock_step_does_not_hide_the_omitted_upload_of_a_late_output(tree):
    scans, night = "scans/2027-03-01", "sorted/2027-03-01"
    tree.write_files(f"{scans}/b.dat")
    step_clock(tree, night, run_job(tree, [scans], night))
    tree.write_files(f"{scans}/late.dat", f"{scans}/b.dat.part")
    run_job(tree, [scans], f"{night}-late-1", night)
    assert "b.dat.part" in read_warnings(tree, night, f"{night}-late-1")


@pytest.mark.parametrize("excluded_outputs", [[], ["01"]], ids=["alone", "with exclusion"])
def test_merge_warns_of_a_file_in_an_undated_directory_without_a_source(tree, excluded_outputs):
    tree.write_files("scans/01/a.dat", "scans/02/a.dat")
    run_job(tree, ["scans/01"], "01")
    run_job(tree, ["scans/02"], "02", *excluded_outputs)
    tree.storage.delete_directory("scans")
    tree.write_files("scans/02/late.dat")
    assert run_job(tree, ["01", "02"], "month")["late_files"] == []
    assert "scans/02/late.dat" in read_warnings(tree, "month")


def test_merge_ignores_the_next_night_in_a_directory_that_its_nights_have_reused(tree):
    for night in ("01", "02"):
        tree.write_files(f"inbox/{night}.dat")
        run_job(tree, ["inbox"], night)
        tree.storage.delete_directory("inbox")
    tree.write_files("inbox/03.dat")
    run_job(tree, ["01", "02"], "month")
    run_job(tree, ["month"], "year")
    assert read_warnings(tree, "year") == ""


def test_merge_finds_a_late_file_of_a_first_night_whose_output_is_beside_its_input(tree):
    days = ("2027-03-01", "2027-03-02")
    for day in days:
        tree.write_files(f"{day}/scans/a.dat")
        run_job(tree, [f"{day}/scans"], f"{day}/sorted")
        tree.storage.delete_directory(f"{day}/scans")
        tree.write_files(f"{day}/scans/late.dat")
    assert run_job(tree, [f"{day}/sorted" for day in days], "month")["late_files"] == [
        tree.get_url(f"{day}/scans/late.dat") for day in days]


@pytest.mark.parametrize("original_night", ["2027-02-28", "2027-03-01"])
def test_merge_reports_new_records_under_the_name_of_a_skipped_copy(tree, original_night):
    original_path, copy_path = f"scans/{original_night}/a.dat", "scans/2027-03-01/b.dat"
    tree.write_files(original_path, "scans/2027-02-28/c.dat", "scans/2027-03-01/c.dat")
    tree.write_records(copy_path, tree.records[original_path])
    run_job(tree, ["scans/2027-02-28"], "sorted/2027-02-28")
    run_job(tree, ["scans/2027-03-01"], "sorted/2027-03-01", "sorted/2027-02-28",
            options=["--duplicate-files", "skip"])
    assert run_job(tree, ["sorted/2027-03-*"], "before")["late_files"] == []
    tree.write_files(copy_path)
    assert run_job(tree, ["sorted/2027-03-*"], "month")["late_files"] == [tree.get_url(copy_path)]


def test_merge_does_not_report_a_skipped_copy_as_late_after_its_compression(tree):
    copy_path = "scans/2027-03-01/a.dat"
    tree.write_files("in/a.dat", "scans/2027-03-01/b.dat")
    run_job(tree, ["in"], "holder")
    tree.write_records(copy_path, tree.records["in/a.dat"])
    run_job(tree, ["scans/2027-03-01"], "sorted/2027-03-01", "holder")
    tree.write_records(f"{copy_path}.gz", tree.records[copy_path])
    tree.storage.delete_file(copy_path)
    run_job(tree, ["sorted/*"], "month")
    assert read_warnings(tree, "month") == ""


@pytest.mark.all_storages
def test_merge_without_a_late_output_of_an_archived_night_reports_its_files(tree):
    tree.write_files("scans/a.dat")
    run_job(tree, ["scans"], "sorted/01")
    tree.write_files("scans/b.dat")
    run_job(tree, ["scans"], "sorted/01-late-1", "sorted/01")
    tree.storage.delete_directory("scans")
    assert run_job(tree, ["sorted/??"], "month")["late_files"] == [tree.get_url("scans/b.dat")]
    assert "scans/b.dat" in read_warnings(tree, "month")
    assert read_warnings(tree, "month", "sorted/01-late-1") == ""
    run_job(tree, ["sorted/01-late-1"], "rest")
    for index, inputs in enumerate([["sorted/*"], ["sorted/01", "rest"], ["month", "rest"]]):
        assert run_job(tree, inputs, f"complete-{index}")["late_files"] == []


def test_merge_does_not_report_a_late_output_that_its_night_holds(tree):
    tree.write_files("scans/a.dat")
    run_job(tree, ["scans"], "night")
    tree.write_files("scans/b.dat")
    run_job(tree, ["scans"], "night-late-1", "night")
    run_job(tree, ["night*"], "both")
    tree.storage.delete_directory("night")
    (tree.storage.root / "both").rename(tree.storage.root / "night")
    assert run_job(tree, ["night"], "month")["late_files"] == []


def test_merge_applies_the_patterns_of_the_last_output_of_a_night(tree):
    tree.write_files("scans/a.dat")
    run_job(tree, ["scans"], "sorted/01")
    tree.write_files("scans/replay.dat", "scans/b.dat")
    run_job(tree, ["scans"], "sorted/01-late-1", "sorted/01", options=["--exclude", "replay.dat"])
    assert run_job(tree, ["sorted/*"], "month")["late_files"] == []
    tree.write_files("scans/c.dat")
    tree.storage.delete_file("scans/replay.dat")
    run_job(tree, ["scans"], "sorted/01-late-10", "sorted/01")
    tree.write_files("scans/replay.dat")
    assert run_job(tree, ["sorted/*"], "ended")["late_files"] == [tree.get_url("scans/replay.dat")]


def test_rolling_merge_knows_that_its_nights_reuse_a_directory(tree):
    for index in (1, 2, 3):
        tree.write_files(f"inbox/{index}.dat")
        run_job(tree, ["inbox"], f"night-{index}")
        tree.storage.delete_directory("inbox")
        tree.write_files(f"inbox/{index + 1}.dat" if index == 3 else "unrelated.dat")
        run_job(tree, [f"total-{index - 1}"] * (index > 1) + [f"night-{index}"], f"total-{index}")
    assert read_warnings(tree, "total-3") == ""
    run_job(tree, ["total-1"], "one-night")
    assert "may be incomplete" in read_warnings(tree, "one-night")


def test_merge_holds_a_late_file_that_it_reads_from_an_archive(tree):
    tree.write_files("scans/a.dat")
    run_job(tree, ["scans"], "night")
    tree.write_files("scans/b.dat")
    run_job(tree, ["scans"], "night-late-1", "night")
    tree.move_file("scans/b.dat", "archive/b.dat")
    tree.write_files("other/b.dat")
    assert run_job(tree, ["night", "archive"], "month")["late_files"] == []
    assert run_job(tree, ["night", "other"], "mixed")["late_files"] == [tree.get_url("scans/b.dat")]


def sort_next_night_at_same_urls(tree):
    for path in ("night", "night-late-1", "inbox"):
        if tree.storage.list_files(path):
            tree.storage.delete_directory(path)
    tree.write_files("inbox/a.dat")
    run_job(tree, ["inbox"], "night")
    tree.write_files("inbox/b.dat")
    run_job(tree, ["inbox"], "night-late-1", "night")


@pytest.mark.parametrize("member", ["omitted_files", "late_files"])
def test_later_night_at_the_url_of_a_merged_night_does_not_hide_its_missing_file(tree, member):
    tree.write_files("inbox/a.dat")
    if member == "omitted_files":
        tree.storage.write_file("inbox/b.dat", b"bad")
    run_job(tree, ["inbox"], "night")
    if member == "late_files":
        tree.write_files("inbox/b.dat")
        run_job(tree, ["inbox"], "night-late-1", "night")
        tree.storage.delete_directory("inbox")
    assert run_job(tree, ["night"], "archive")[member]
    sort_next_night_at_same_urls(tree)
    assert member in read_warnings(tree, "archive", "night", "night-late-1")
    assert run_job(tree, ["archive", "night", "night-late-1"], "next-archive")[member]


def merge_night_with_late_file(tree):
    tree.write_files("inbox/a.dat")
    run_job(tree, ["inbox"], "night")
    tree.write_files("inbox/b.dat")
    assert run_job(tree, ["night"], "archive")["late_files"] == [tree.get_url("inbox/b.dat")]


def test_later_night_at_the_same_urls_does_not_hide_a_late_file_that_a_merge_found(tree):
    merge_night_with_late_file(tree)
    sort_next_night_at_same_urls(tree)
    tree.storage.delete_directory("inbox")
    assert "late_files" in read_warnings(tree, "archive", "night", "night-late-1")
    assert run_job(tree, ["archive", "night", "night-late-1"], "complete")["late_files"]


def test_later_night_does_not_hide_a_late_file_that_its_merge_inherited(tree):
    merge_night_with_late_file(tree)
    for path in ("night", "inbox"):
        tree.storage.delete_directory(path)
    tree.write_files("inbox/a.dat")
    run_job(tree, ["inbox"], "night")
    run_job(tree, ["archive", "night"], "next-archive")
    tree.write_files("inbox/b.dat")
    run_job(tree, ["inbox"], "night-late-1", "night")
    assert "late_files" in read_warnings(tree, "next-archive", "night-late-1")


def test_late_output_holds_another_version_of_a_late_file_that_a_merge_found(tree):
    merge_night_with_late_file(tree)
    tree.write_files("inbox/b.dat", record_count=60)
    run_job(tree, ["inbox"], "night-late-1", "night")
    assert read_warnings(tree, "archive", "night-late-1") == ""
    assert run_job(tree, ["archive", "night-late-1"], "complete")["late_files"] == []


def test_repeated_merges_do_not_accumulate_entries_for_one_late_file(tree):
    merge_night_with_late_file(tree)
    counts = [len(run_job(tree, [f"archive{'x' * index}"], f"archive{'x' * (index + 1)}")
                  ["late_file_details"]) for index in range(3)]
    assert counts[0] == counts[-1]


@pytest.mark.parametrize("is_next_night", [False, True], ids=["repair", "next night"])
def test_omitted_file_of_a_merged_late_output_is_held_only_for_its_night(tree, is_next_night):
    tree.write_files("inbox/a.dat")
    run_job(tree, ["inbox"], "night")
    sort_night_with_bad_file(tree, "night-late-1", "night")
    assert run_job(tree, ["night*"], "archive")["omitted_files"]
    if is_next_night:
        sort_next_night_at_same_urls(tree)
    else:
        tree.write_files("inbox/b.dat")
        run_job(tree, ["inbox"], "night-late-2", "night")
    outputs = ["night", "night-late-1"] if is_next_night else ["night-late-2"]
    assert ("omitted_files" in read_warnings(tree, "archive", *outputs)) == is_next_night


def test_file_name_forges_no_line_in_a_warning(tree):
    tree.write_files("inbox/a.dat")
    tree.storage.write_file("inbox/b\x1b[2J\nforged\u202e.dat", b"bad")
    run_job(tree, ["inbox"], "night")
    with pytest.warns(rangesort.OutputWarning, match=r"b\\x1b\[2J\\x0aforged\\xe2\\x80\\xae"):
        rangesort.SortedOutput(tree.get_url("night"))
