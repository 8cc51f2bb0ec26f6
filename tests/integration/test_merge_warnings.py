"""A file that an output lacks is reported until another output holds it, also after a merge."""

import json

import pytest

from support.checker import read_manifest
from support.inputs import InputTree
from support.outputs import get_output_url, serialize_manifest
from support.reader_warnings import list_warnings

pytestmark = pytest.mark.usefixtures("storage_environment")

LIST_NAMES = ("late_files", "changed_files", "omitted_files", "removed_sources")


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


def sort_night(tree, name, file_names, *excluded_names, directory=None):
    directory = directory or f"scans/{name.partition('-late')[0]}"
    exclusions = [f"--exclude-sorted={tree.get_url(f'sorted/{item}')}" for item in excluded_names]
    return tree.sort([directory], f"sorted/{name}", [f"{directory}/{item}" for item in file_names],
                     ("--max-bad-files", 3, *exclusions))


def merge_outputs(tree, inputs, output):
    """Returns the job and the names in its manifest's lists, which its status must have too."""
    job = tree.create_job(inputs, output)
    status = json.loads(tree.submit(job, expected_status=0).stdout)
    manifest = read_manifest(job)
    manifest["omitted_files"] = [file["url"] for file in manifest["omitted_files"]]
    assert (status["input_warning"] or "") == manifest["input_warning"]
    assert all(status[name] == manifest[name] for name in ("late_files", "changed_files",
                                                           "removed_sources"))
    assert len(status["omitted_files"]) == len(manifest["omitted_files"])
    return job, {name: [url.rpartition("/")[2] for url in manifest[name]]
                 for name in LIST_NAMES if manifest[name]}


def edit_manifest(job, **members):
    job.storage.write_file(f"{job.output}/_manifest.json",
                           serialize_manifest({**read_manifest(job), **members}))


@pytest.mark.all_storages
def test_merge_inherits_the_lists_of_its_outputs_after_their_input_is_gone(tree, cluster, storage):
    tree.write_files("scans/01/a.dat", "scans/01/withdrawn.dat", "scans/02/a.dat")
    for name in ("bad", "repaired"):
        storage.write_file(f"scans/01/{name}.dat", name.encode())
    tree.write_files("scans/01/upload.dat.part")
    sort_night(tree, "01", ["a.dat", "withdrawn.dat"])
    for name in ("bad", "withdrawn"):
        storage.delete_file(f"scans/01/{name}.dat")
    tree.write_files("scans/01/repaired.dat")
    tree.move_file("scans/01/upload.dat.part", "scans/01/upload.dat")
    sort_night(tree, "01-late-1", ["repaired.dat", "upload.dat"], "01")
    edit_manifest(sort_night(tree, "02", ["a.dat"], "01"), input_warning="the listing failed",
                  late_files=[tree.get_url("scans/02/late.dat")],
                  changed_files=[tree.get_url("scans/02/a.dat")])
    storage.delete_directory("scans")

    expected_lists = {"late_files": ["late.dat"], "changed_files": ["a.dat"],
                      "omitted_files": ["bad.dat"], "removed_sources": ["withdrawn.dat"]}
    month, lists = merge_outputs(tree, ["sorted/*"], "month")
    assert lists == expected_lists
    assert merge_outputs(tree, ["sorted/*"], "month")[1] == expected_lists
    storage.delete_directory("sorted")
    year, lists = merge_outputs(tree, ["month"], "year")
    assert lists == expected_lists
    assert read_manifest(year)["input_warning"] == read_manifest(month)["input_warning"]
    for url in map(get_output_url, (month, year)):
        lines = list_warnings(cluster, url)
        for text in ("late.dat", "a.dat", "bad.dat", "withdrawn.dat", "the listing failed"):
            assert text in "".join(lines)
        assert set(lines) <= set(cluster.run_command("verify", url,
                                                     "--output-only").stderr.splitlines())


def test_repeated_merge_is_accepted_after_its_state_is_lost(tree, cluster, storage):
    tree.write_files("scans/01/a.dat")
    storage.write_file("scans/01/bad.dat", b"bad")
    sort_night(tree, "01", ["a.dat"])
    storage.delete_directory("scans")
    month, lists = merge_outputs(tree, ["sorted/*"], "month")
    assert lists == {"omitted_files": ["bad.dat"]}
    result = cluster.run_command("sort", *month.get_options(), "--json", "--workers", 1,
                                 "--memory", storage.worker_memory)
    assert len(json.loads(result.stdout)["omitted_files"]) == 1


def test_repaired_file_is_not_reported_where_it_is_held(tree, cluster, storage):
    tree.write_files("scans/01/a.dat", "scans/01/b.dat.part")
    night = sort_night(tree, "01", ["a.dat"])
    month, lists = merge_outputs(tree, ["sorted/*"], "month")
    assert lists["omitted_files"] == ["b.dat.part"]
    tree.move_file("scans/01/b.dat.part", "scans/01/b.dat")
    assert merge_outputs(tree, ["sorted/01", "scans/01/b.dat"], "corrected")[1] == {}
    late_url = get_output_url(sort_night(tree, "01-late-1", ["b.dat"], "01"))
    assert merge_outputs(tree, ["sorted/*"], "complete")[1] == {}
    for job in (night, month):
        assert list_warnings(cluster, get_output_url(job), late_url) == []
    (storage.root / "sorted").rename(storage.root / "moved")
    assert list_warnings(cluster, tree.get_url("moved/01"), tree.get_url("moved/01-late-1")) == []


def test_merged_read_does_not_warn_of_an_upload_that_a_late_output_holds(tree, cluster):
    tree.write_files("input/a.dat", "input/b.dat.part")
    tree.sort(["input"], "night", ["input/a.dat"], ("--max-bad-files", 1))
    tree.move_file("input/b.dat.part", "input/b.dat")
    tree.sort(["input"], "night-late-1", ["input/b.dat"],
              ("--exclude-sorted", tree.get_url("night")))
    result = cluster.run_command("read", tree.get_url("night*"))
    assert len(result.stdout) == 100 * 100
    assert result.stderr == ""


def test_merge_finds_late_files_of_a_night_that_excluded_other_nights(tree):
    """A copy of another night's file is not late, nor is the rest of a cumulative input."""
    tree.write_files("scans/2027-02-28/a.dat", "scans/2027-03-01/a.dat", "scans/all/a.dat")
    tree.write_records("scans/2027-03-01/copy.dat", tree.records["scans/2027-02-28/a.dat"])
    sort_night(tree, "2027-02-28", ["a.dat"])
    sort_night(tree, "2027-03-01", ["a.dat"], "2027-02-28")
    sort_night(tree, "2027-02-27", ["a.dat"], directory="scans/all")
    tree.write_files("scans/all/b.dat", "scans/2027-03-01/late.dat")
    sort_night(tree, "2027-03-02", ["b.dat"], "2027-02-27", directory="scans/all")
    assert merge_outputs(tree, ["sorted/2027-03-*"], "month")[1] == {"late_files": ["late.dat"]}


def test_earlier_content_of_a_late_file_does_not_hide_its_warning(tree, cluster):
    tree.write_files("scans/01/a.dat", "scans/01/b.dat", "scans/02/a.dat")
    sort_night(tree, "01", ["a.dat", "b.dat"])
    tree.write_files("scans/01/b.dat", record_count=60)
    month, lists = merge_outputs(tree, ["sorted/01"], "month")
    assert lists == {"late_files": ["b.dat"]}
    other_url = get_output_url(sort_night(tree, "02", ["a.dat"]))
    [warning] = list_warnings(cluster, get_output_url(month), other_url)
    assert "scans/01/b.dat" in warning


@pytest.mark.parametrize("has_clock_step", [False, True], ids=["later file", "clock step"])
def test_another_file_of_the_same_name_does_not_hide_a_warning(tree, cluster, has_clock_step):
    def sort_complete_night():
        tree.write_files("inbox/a.dat", "inbox/b.dat")
        return sort_night(tree, "complete", ["a.dat", "b.dat"], directory="inbox")

    if has_clock_step:
        edit_manifest(sort_complete_night(), submit_time="2100-01-01T00:00:00.000Z")
    tree.write_files("inbox/a.dat")
    tree.storage.write_file("inbox/b.dat", b"bad")
    sort_night(tree, "incomplete", ["a.dat"], directory="inbox")
    if not has_clock_step:
        sort_complete_night()
    [warning] = list_warnings(cluster, *map(tree.get_url, ["sorted/complete", "sorted/incomplete"]))
    assert "inbox/b.dat" in warning
    assert merge_outputs(tree, ["sorted/*"], "month")[1]["omitted_files"] == ["b.dat"]


@pytest.mark.parametrize("holder", ["older late output", "merged late output", "dated merge"])
def test_merge_does_not_report_a_repaired_file_that_it_holds(tree, cluster, holder):
    night = "2027-03-01" if holder == "dated merge" else "01"
    tree.write_files(f"scans/{night}/a.dat", "scans/02/a.dat")
    tree.storage.write_file(f"scans/{night}/b.dat", b"bad")
    sort_night(tree, night, ["a.dat"])
    if holder != "older late output":
        merge_outputs(tree, [f"sorted/{night}"], "month")
    tree.write_files(f"scans/{night}/b.dat")
    sort_night(tree, f"{night}-late-1", ["b.dat"], night)
    paths = [f"sorted/{night}-late-1"]
    if holder == "older late output":
        assert merge_outputs(tree, [f"sorted/{night}"], "month")[1]["omitted_files"] == ["b.dat"]
    else:
        if holder == "dated merge":
            sort_night(tree, "02", ["a.dat"])
            paths.append("sorted/02")
        merge_outputs(tree, paths, "next-month")
        paths = ["next-month"]
    assert list_warnings(cluster, *map(tree.get_url, ["month", *paths])) == []
    assert merge_outputs(tree, ["month", *paths], "year")[1] == {}


def test_unfinished_night_is_not_reported_where_a_merge_holds_it(tree, cluster):
    tree.write_files("scans/01/a.dat", "scans/02/a.dat")
    sort_night(tree, "01", ["a.dat"])
    edit_manifest(merge_outputs(tree, ["sorted/01"], "month")[0],
                  late_files=[tree.get_url("sorted/02")])
    sort_night(tree, "02", ["a.dat"])
    merge_outputs(tree, ["sorted/02"], "month-late-1")
    assert list_warnings(cluster, *map(tree.get_url, ["month", "month-late-1"])) == []
    assert merge_outputs(tree, ["month", "month-late-1"], "year")[1] == {}


def test_repaired_file_in_a_dated_directory_may_be_sorted_by_any_job(tree, cluster):
    tree.write_files("scans/2027-03-01/a.dat", "scans/2027-03-01/b.dat.part")
    night = sort_night(tree, "2027-03-01", ["a.dat"])
    tree.move_file("scans/2027-03-01/b.dat.part", "scans/2027-03-01/b.dat")
    tree.write_files("scans/2027-03-01/b2.dat")
    merge_outputs(tree, ["scans/2027-03-01/b*"], "repaired")
    assert list_warnings(cluster, get_output_url(night), tree.get_url("repaired")) == []
    assert merge_outputs(tree, ["sorted/2027-03-01", "scans/2027-03-01/b*"], "month")[1] == {}


@pytest.mark.parametrize("variant", ["equal base names", "named", "merged", "cumulative"])
def test_reused_url_of_the_next_night_does_not_hide_an_omitted_file(tree, cluster, variant):
    inbox = "2027-01-01/inbox"  # This date is above all nights.
    suffix = "/scans" if variant == "equal base names" else ""
    paths = first, second = [f"2027-01-01/sorted/{night}{suffix}" for night in ("01", "02")]
    tree.write_files(f"{inbox}/a1.dat")
    tree.storage.write_file(f"{inbox}/b.dat", b"bad")
    tree.sort([inbox], first, [f"{inbox}/a1.dat"], ("--max-bad-files", 1))
    tree.storage.delete_directory(inbox)
    files = [f"{inbox}/a2.dat", f"{inbox}/b.dat"]
    if variant in ("named", "cumulative"):
        tree.write_files(*files)
        merge_outputs(tree, files if variant == "named" else [first, inbox], second)
        paths = paths if variant == "named" else [second]
    else:
        tree.write_files(files[0])
        tree.sort([inbox], second, files[:1])
        if variant == "merged":
            merge_outputs(tree, paths, "month")
            paths = ["month"]
        tree.write_files(files[1])
        tree.sort([inbox], f"{second}-late-1", files[1:],
                  ("--exclude-sorted", tree.get_url(second)))
        paths = [*paths, f"{second}-late-1"]
    [warning] = list_warnings(cluster, *map(tree.get_url, paths))
    assert "omitted_files" in warning and "inbox/b.dat" in warning
    assert merge_outputs(tree, paths, "year")[1]["omitted_files"] == ["b.dat"]


def test_older_file_does_not_hide_an_omitted_upload_of_its_name(tree, cluster):
    night = "2027-03-31"
    tree.write_files(f"scans/{night}/b.dat")
    sort_night(tree, night, ["b.dat"])
    merge_outputs(tree, [f"sorted/{night}"], "month")
    tree.write_files(f"scans/{night}/late.dat", f"scans/{night}/b.dat.part")
    sort_night(tree, f"{night}-late-1", ["late.dat"], night)
    merge_outputs(tree, [f"sorted/{night}-late-1"], "month-late-1")
    warnings = list_warnings(cluster, *map(tree.get_url, ["month", "month-late-1"]))
    assert any("b.dat.part" in line for line in warnings)


@pytest.mark.parametrize("name", ["late.dat", "a.dat"], ids=["archived", "grown"])
def test_merge_finds_late_files_in_a_dated_directory_without_a_source(tree, name):
    tree.write_files("scans/2027-03-01/a.dat")
    sort_night(tree, "2027-03-01", ["a.dat"])
    tree.storage.delete_directory("scans")
    tree.write_files(f"scans/2027-03-01/{name}", record_count=60)
    assert merge_outputs(tree, ["sorted/*"], "month")[1] == {"late_files": [name]}
