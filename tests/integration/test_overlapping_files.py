"""A file whose records are mostly another's is refused, and one with a minority is sorted."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest

import rangesort
from support.checker import read_manifest
from support.inputs import InputTree, convert_input_list_to_release_1_0, read_input_list
from support.records import RECORD_SIZE, make_records

pytestmark = pytest.mark.usefixtures("storage_environment")
SHARED, BEFORE, AFTER = (make_records(500, seed=seed) for seed in (101, 103, 105))
LARGE = make_records(200_000, seed=107)
FILLER = np.repeat(BEFORE[:1], 2100, axis=0)
COPIES = {
    "grown at its start": ([SHARED], [LARGE, SHARED]),
    "grown at both ends": ([SHARED], [BEFORE[:50], SHARED, AFTER[:50]]),
    "in the middle of 20 times as much": ([LARGE[90_000:100_000]], [LARGE]),
    "among 20 times as much": ([LARGE[::20]], [LARGE[::-1]]),
    "grown after filler": ([FILLER, SHARED], [FILLER, SHARED, AFTER]),
    "corrected and reversed": ([LARGE], [LARGE[:1000:-1], AFTER]),
    "last 16 records": ([LARGE], [LARGE[-16:]])}


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


def write_pair(tree, paths, contents):
    for path, parts in zip(paths, contents):
        tree.write_records(path, np.vstack(parts))


@pytest.mark.parametrize("case", COPIES)
def test_copy_is_refused_unless_it_is_named(tree, case):
    paths = ["in/a.dat", "in/b.dat.gz"]
    write_pair(tree, paths, COPIES[case])
    tree.check_duplicate(["in"], *paths, options=["--allow-overlap", "c.*"], output="output")
    job = tree.sort(["in"], "output", paths, ["--allow-overlap", "b.*"])
    assert read_input_list(job)["allow_overlap"] == ["b.*"]
    tree.sort(["in"], "kept", paths, ["--duplicate-files", "keep"])


def test_reference_block_is_sorted_with_each_file_of_which_it_is_a_minority(tree):
    paths = ["in/a.dat", "in/b.dat"]
    write_pair(tree, paths, [[LARGE[:3500], LARGE[50_000:53_000], LARGE[3500:7000]],
                             [LARGE[7000:]]])
    tree.sort(["in"], "output", paths)


def test_original_in_the_middle_of_a_divided_file_is_refused(tree):
    write_pair(tree, ["in/a.dat", "in/b.dat"], COPIES["in the middle of 20 times as much"])
    tree.check_duplicate(["in"], "in/a.dat", "in/b.dat")


def test_half_hour_in_the_middle_of_a_week_is_refused_in_one_job_and_in_a_read(tree):
    week = make_records(336 * 2500, seed=109)
    paths = ["in/part.dat.gz", "in/week.dat"]
    write_pair(tree, paths, [[week[333_333:335_833]], [week]])
    tree.check_duplicate(["in"], *paths)
    for index, path in enumerate(paths):
        tree.submit(tree.create_job([path], f"out-{index}"), expected_status=0)
    assert "held twice" in tree.cluster.run_command(
        "read", tree.get_url("out-0"), tree.get_url("out-1"), expected_status=2).stderr


@pytest.mark.parametrize("case", ["grown at its start", "grown at both ends",
                                  "in the middle of 20 times as much"])
def test_outputs_of_a_file_and_of_its_copy_are_not_read_or_merged_together(tree, case):
    paths = ["01/a.dat", "02/b.dat"]
    write_pair(tree, paths, COPIES[case])
    for path in paths:
        tree.sort([path], f"out-{path[:2]}", [path])
    urls = [tree.get_url("out-01"), tree.get_url("out-02")]
    assert "held twice" in tree.cluster.run_command("read", *urls, expected_status=2).stderr
    with pytest.raises(ValueError, match="held twice"):
        rangesort.SortedOutput(*urls)
    tree.check_refusal(["out-01", "out-02"], "held twice")
    tree.sort(["out-01", "out-02"], "merged", paths, ["--allow-overlap", "b.dat"])


@pytest.mark.parametrize("original", ["source", "range"])
@pytest.mark.parametrize("change", ["equal", "cut", "grown at both ends"])
def test_copy_of_a_source_or_a_range_of_an_output_in_the_input_is_refused(tree, original, change):
    write_pair(tree, ["in/a.dat", "in/b.dat"], [[SHARED], [AFTER]])
    job = tree.sort(["in"], "day", ["in/a.dat", "in/b.dat"], ["--ranges", 3])
    path = "in/a.dat" if original == "source" else f"day/{read_manifest(job)['ranges'][1]['path']}"
    records = np.frombuffer(tree.storage.read_file(path), np.uint8).reshape(-1, RECORD_SIZE)
    parts = {"equal": [records], "cut": [records[:20]],
             "grown at both ends": [BEFORE[:50], records, BEFORE[50:100]]}[change]
    tree.write_records("copy.dat", np.vstack(parts))
    tree.check_duplicate(["day", "copy.dat"], "copy.dat")


@pytest.mark.parametrize("release", ["1.1", "1.2", "1.3"])
def test_grown_copy_of_a_source_of_an_earlier_release_is_refused(tree, release):
    sample = Path(__file__).parents[1] / f"formats/week-{release}"
    shutil.copytree(sample / "sorted/2027-03-07", tree.storage.root / "day")
    content = (sample / "scans/2027-03-07/a.dat").read_bytes()
    tree.storage.write_file("copy.dat", content + LARGE[:5000].tobytes())
    result = tree.submit(tree.create_job(["day", "copy.dat"]), expected_status=1)
    assert "overlaps /media/scans/2027-03-07/a.dat" in json.loads(result.stdout)["error"]["message"]


@pytest.mark.parametrize("holder", ["release 1.0", "some ranges"])
@pytest.mark.parametrize("change", ["equal", "cut", "grown"])
def test_copy_of_a_source_that_the_maps_cannot_compare_is_refused(tree, holder, change):
    write_pair(tree, ["in/a.dat", "in/b.dat"], [[SHARED], [LARGE[:20_000]]])
    job = tree.sort(["in"], "day", ["in/a.dat", "in/b.dat"], ["--ranges", 2])
    if holder == "release 1.0":
        convert_input_list_to_release_1_0(job)
    inputs = ["day" if holder == "release 1.0" else "day/part-00000.dat", "copy.dat.gz"]
    parts = {"equal": [SHARED], "cut": [SHARED[:20]], "grown": [SHARED, LARGE[-5000:]]}[change]
    tree.write_records(inputs[1], np.vstack(parts))
    tree.check_refusal(inputs, "held twice", tree.get_url("in/a.dat"))
    tree.write_records(inputs[1], AFTER)
    tree.submit(tree.create_job(inputs), expected_status=0)


@pytest.mark.parametrize("path", ["in/a.dat.gz", "moved.dat"])
def test_moved_source_of_release_1_0_is_refused_by_its_name_or_its_size_and_time(tree, path):
    write_pair(tree, ["in/a.dat", "in/b.dat"], [[SHARED], [LARGE[:20_000]]])
    convert_input_list_to_release_1_0(tree.sort(["in"], "day", ["in/a.dat", "in/b.dat"]))
    tree.move_file("in/a.dat", "moved.dat")
    tree.write_records("in/a.dat.gz", SHARED)
    tree.check_refusal(["day", path], "held twice", tree.get_url("in/a.dat"))


def test_files_with_a_common_header_trailer_filler_or_reference_block_are_sorted(tree):
    own_parts = np.split(LARGE[:80_000], 8)
    layouts = [lambda own: [BEFORE[:15], own], lambda own: [own, AFTER[:15]],
               lambda own: [FILLER, own], lambda own: [SHARED, own, SHARED[::-1]]]
    paths = [f"in/{index}.dat" for index in range(len(own_parts))]
    write_pair(tree, paths, [layouts[index // 2](own) for index, own in enumerate(own_parts)])
    tree.sort(["in"], "output", paths)


# Each pair is also an idle and a busy depot. See "Duplicates" in docs/input.md.
@pytest.mark.parametrize("contents", [([SHARED[:1]], [SHARED[:1], AFTER]),
                                      ([SHARED[:15]], [LARGE[:5000], SHARED[:15]])])
def test_file_that_may_be_only_a_header_or_a_trailer_is_no_original(tree, contents):
    paths = ["in/a.dat", "in/b.dat"]
    write_pair(tree, paths, contents)
    tree.sort(["in"], "output", paths)
