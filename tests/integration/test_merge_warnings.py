"""Without a dataset, a file that an output lacks is reported by its readers and by its merges.

Only another output with exactly the listed version of a late file ends that report, or a merge that
has the repair of an omitted file.
"""

import gzip
import json
import shutil

import pytest

import rangesort
from support.checker import read_manifest
from support.inputs import InputTree, read_input_list
from support.outputs import get_output_url, serialize_manifest
from support.reader_warnings import list_warnings
from support.records import make_records

pytestmark = pytest.mark.usefixtures("storage_environment")

LIST_NAMES = ("late_files", "changed_files", "omitted_files", "removed_sources")
ALLOW_BAD_FILE = ("--max-bad-files", 1)


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


def sort_files(tree, output, *paths):
    tree.write_files(*paths)
    return tree.sort(paths, output, paths)


def sort_night_with_bad_file(tree, output, bad_name="b.dat"):
    tree.write_files(f"inbox/{output}.dat")
    tree.storage.write_file(f"inbox/{bad_name}", b"bad")
    job = tree.sort(["inbox"], output, [f"inbox/{output}.dat"], ALLOW_BAD_FILE)
    tree.storage.delete_directory("inbox")
    return job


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


def read_warnings(tree, *outputs):
    return "\n".join(list_warnings(tree.cluster, *map(tree.get_url, outputs)))


@pytest.mark.all_storages
def test_merge_inherits_the_lists_of_its_outputs_after_their_input_is_gone(tree, cluster, storage):
    sort_night_with_bad_file(tree, "night-1", "bad.dat")
    edit_manifest(sort_files(tree, "night-2", "scans/a.dat"),
                  input_warning="the listing failed", late_files=[tree.get_url("scans/late.dat")],
                  changed_files=[tree.get_url("scans/a.dat")],
                  removed_sources=[tree.get_url("scans/withdrawn.dat")])
    storage.delete_directory("scans")

    expected_lists = {"late_files": ["late.dat"], "changed_files": ["a.dat"],
                      "omitted_files": ["bad.dat"], "removed_sources": ["withdrawn.dat"]}
    month, lists = merge_outputs(tree, ["night-*"], "month")
    assert lists == expected_lists
    assert merge_outputs(tree, ["night-*"], "month")[1] == expected_lists
    for name in ("night-1", "night-2"):
        storage.delete_directory(name)
    year, lists = merge_outputs(tree, ["month"], "year")
    assert lists == expected_lists
    for name in ("input_warning", "late_file_details"):
        assert read_manifest(year)[name] == read_manifest(month)[name]
    for url in map(get_output_url, (month, year)):
        lines = list_warnings(cluster, url)
        for text in ("late.dat", "a.dat", "bad.dat", "withdrawn.dat", "the listing failed"):
            assert text in "".join(lines)
        assert set(lines) <= set(cluster.run_command("verify", url,
                                                     "--output-only").stderr.splitlines())


def test_repeated_merge_is_accepted_after_its_state_is_lost(tree, cluster, storage):
    sort_night_with_bad_file(tree, "night")
    month, lists = merge_outputs(tree, ["night"], "month")
    assert lists == {"omitted_files": ["b.dat"]}
    result = cluster.run_command("sort", *month.get_options(), "--json", "--workers", 1,
                                 "--memory", storage.worker_memory)
    assert len(json.loads(result.stdout)["omitted_files"]) == 1


@pytest.mark.parametrize("bad_name", ["b.dat", "b.dat.part"])
@pytest.mark.parametrize("other_output", ["earlier", "next", "night-late-1"])
def test_no_file_of_the_same_name_hides_an_omitted_file(tree, bad_name, other_output):
    if other_output == "earlier":
        edit_manifest(sort_files(tree, other_output, "inbox/b.dat"),
                      submit_time="2100-01-01T00:00:00.000Z")
        tree.storage.delete_directory("inbox")
    sort_night_with_bad_file(tree, "night", bad_name)
    if other_output != "earlier":
        sort_files(tree, other_output, "inbox/b.dat")
    merge_outputs(tree, [other_output], "merged-other")
    tree.write_files("inbox/b.dat")
    for name in (other_output, "merged-other"):
        assert f"inbox/{bad_name}" in read_warnings(tree, "night", name)
    for index, name in enumerate([other_output, "merged-other", "inbox"]):
        assert merge_outputs(tree, ["night", name],
                             f"month-{index}")[1]["omitted_files"] == [bad_name]


@pytest.mark.all_storages
@pytest.mark.parametrize("name", ["inbox/b.dat", "inbox"])
@pytest.mark.parametrize("extension", ["", ".gz"], ids=["listing", "map"])
def test_only_the_repair_of_an_omitted_file_ends_its_warning(tree, name, extension):
    def make_content(seed):
        content = make_records(5000, seed=seed).tobytes()
        return gzip.compress(content) if extension else content

    path, name = f"inbox/b.dat{extension}", name.replace("b.dat", f"b.dat{extension}")
    omission = {"omitted_files": [f"b.dat{extension}"]}
    tree.write_files("inbox/a.dat")
    content = make_content(838)
    tree.storage.write_file(path, content[:len(content) // 200 * 100 + 1])
    tree.sort(["inbox"], "night", ["inbox/a.dat"], ALLOW_BAD_FILE)
    merge_outputs(tree, ["night"], "week")
    tree.storage.delete_directory("inbox")
    tree.storage.write_file(path, make_content(840))  # The next delivery.
    assert merge_outputs(tree, ["week", name], "next")[1] == omission
    tree.storage.write_file(path, gzip.compress(b"") if extension else b"")
    assert merge_outputs(tree, ["week", name], "empty")[1] == omission
    tree.storage.write_file(path, content)
    assert merge_outputs(tree, ["week", name], "month")[1] == {}
    assert read_warnings(tree, "month") == ""


def test_new_file_ends_no_warning_without_evidence_of_a_repair(tree):
    sort_night_with_bad_file(tree, "night")
    edit_manifest(sort_files(tree, "other", "scans/a.dat"),
                  removed_sources=[tree.get_url("scans/withdrawn.dat")])
    tree.write_files("inbox/b.dat", "scans/withdrawn.dat")
    inputs = ["night", "other", "inbox/b.dat", "scans/withdrawn.dat"]
    assert merge_outputs(tree, inputs, "month")[1] == {"omitted_files": ["b.dat"],
                                                       "removed_sources": ["withdrawn.dat"]}


def test_two_nights_lack_two_files_of_one_name(tree):
    for night in ("01", "02"):
        sort_night_with_bad_file(tree, night)
    assert merge_outputs(tree, ["01", "02"], "month")[1] == {"omitted_files": ["b.dat"] * 2}
    tree.write_files("inbox/b.dat")
    assert merge_outputs(tree, ["01", "02", "inbox/b.dat"], "repair")[1] == {
        "omitted_files": ["b.dat"] * 2}


@pytest.mark.all_storages
@pytest.mark.parametrize("is_replaced", [False, True], ids=["same file", "reused name"])
def test_late_file_is_held_only_in_its_version(tree, is_replaced):
    [file] = read_input_list(sort_files(tree, "holder", "inbox/b.dat"))["files"]
    edit_manifest(sort_files(tree, "night", "scans/a.dat"), late_files=[file["url"]],
                  late_file_details=[{"url": file["url"], "size_bytes": file["size_bytes"],
                                      "version": file["version"], "output": ""}])
    if is_replaced:
        tree.storage.delete_directory("holder")
        sort_files(tree, "holder", "inbox/b.dat")
    for inputs, output in [(["night"], "week"), (["week"], "month")]:
        assert merge_outputs(tree, inputs, output)[1] == {"late_files": ["b.dat"]}
    merge_outputs(tree, ["holder"], "merged-holder")
    for index, inputs in enumerate([["night", "holder"], ["month", "merged-holder"],
                                    ["month", "inbox"]]):
        assert bool(merge_outputs(tree, inputs, f"year-{index}")[1]) == is_replaced
        if "inbox" not in inputs:
            assert ("late_files" in read_warnings(tree, *inputs)) == is_replaced


@pytest.mark.all_storages
def test_merge_without_a_late_output_of_its_night_reports_that_output(tree):
    sort_files(tree, "sorted/01", "scans/a.dat")
    sort_files(tree, "sorted/01-late-1", "scans/b.dat")
    tree.storage.delete_directory("scans")
    assert merge_outputs(tree, ["sorted/??"], "month")[1] == {"late_files": ["01-late-1"]}
    assert "sorted/01-late-1" in read_warnings(tree, "month")
    assert read_warnings(tree, "month", "sorted/01-late-1") == ""
    for index, inputs in enumerate([["sorted/*"], ["month", "sorted/01-late-1"]]):
        assert merge_outputs(tree, inputs, f"complete-{index}")[1] == {}

    tree.storage.delete_directory("sorted/01-late-1")
    sort_files(tree, "sorted/01-late-1", "scans/b.dat")
    assert "late_files" in read_warnings(tree, "month", "sorted/01-late-1")


def test_merge_does_not_report_a_late_output_that_it_holds_through_another_output(tree, storage):
    sort_files(tree, "night", "scans/a.dat")
    sort_files(tree, "night-late-1", "scans/b.dat")
    merge_outputs(tree, ["night-late-1"], "rest")
    assert read_warnings(tree, "night", "rest") == ""
    assert merge_outputs(tree, ["night", "rest"], "both")[1] == {}
    shutil.rmtree(storage.root / "night")
    (storage.root / "both").rename(storage.root / "night")
    assert merge_outputs(tree, ["night"], "month")[1] == {}


def test_file_name_forges_no_line_in_a_warning(tree):
    sort_night_with_bad_file(tree, "night", "b\x1b[2J\nforged\u202e.dat")
    with pytest.warns(rangesort.OutputWarning, match=r"b\\x1b\[2J\\x0aforged\\xe2\\x80\\xae"):
        rangesort.SortedOutput(tree.get_url("night"))
