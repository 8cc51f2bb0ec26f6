"""A file that one night skipped as a copy of another night's file is never sorted a second time,
and is sorted once that other night no longer holds it."""

import json
import re

import pytest
import xxhash

from support.checker import read_manifest
from support.inputs import InputTree, convert_input_list_to_release_1_0, read_input_list

pytestmark = pytest.mark.all_storages
COPY_PATH = "in/2/copy.dat.gz"


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    created = InputTree(cluster)
    created.write_files("in/1/a.dat", "in/1/b.dat", "in/2/a.dat")
    created.sort(["in/1"], "sorted/1", ["in/1/a.dat", "in/1/b.dat"])
    return created


def exclude_outputs(tree, *outputs):
    return ["--exclude-sorted", *map(tree.get_url, outputs)]


def sort_second_night(tree):
    return tree.sort(["in/2"], "sorted/2", ["in/2/a.dat"], exclude_outputs(tree, "sorted/1"))


def sort_second_night_with_copy(tree):
    tree.write_records(COPY_PATH, tree.records["in/1/b.dat"])
    return sort_second_night(tree)


def merge_first_night(tree):
    tree.sort(["sorted/1"], "month", ["in/1/a.dat", "in/1/b.dat"])
    tree.storage.delete_directory("sorted/1")


def check_late_refusal(tree, expected_text, *outputs):
    tree.check_refusal(["in/2"], expected_text, options=exclude_outputs(tree, "sorted/2", *outputs),
                       output="sorted/2-late-9")


def check_copy_refusal(tree, path=COPY_PATH):
    check_late_refusal(tree, f"{tree.get_url(path)}: may already be sorted")


def sort_late_files(tree, paths, *options):
    return tree.sort(["in/2"], "sorted/2-late-1", paths,
                     [*exclude_outputs(tree, "sorted/2"), *options])


def test_copy_is_refused_under_any_name_once_its_holder_is_deleted(tree):
    sort_second_night_with_copy(tree)
    merge_first_night(tree)
    check_copy_refusal(tree)
    check_late_refusal(tree, "has no records that", "month")
    tree.storage.delete_file(COPY_PATH)
    tree.write_records("in/2/renamed.dat", tree.records[COPY_PATH])
    check_copy_refusal(tree, "in/2/renamed.dat")
    sort_late_files(tree, ["in/2/renamed.dat"], "--duplicate-files", "keep")


@pytest.mark.parametrize("is_merged", [False, True])
def test_other_content_under_the_name_of_a_copy_is_refused_until_it_is_renamed(tree, is_merged):
    sort_second_night_with_copy(tree)
    if is_merged:
        merge_first_night(tree)
    tree.write_files(COPY_PATH)
    check_late_refusal(tree, f"{tree.get_url(COPY_PATH)}: has changed")
    tree.move_file(COPY_PATH, "in/2/new.dat.gz")
    sort_late_files(tree, ["in/2/new.dat.gz"])


def test_copy_stays_skipped_while_its_holder_exists_without_being_named(tree):
    sort_second_night_with_copy(tree)
    tree.write_files("in/2/late.dat")
    sort_late_files(tree, ["in/2/late.dat"])


def test_copy_is_sorted_once_its_holder_is_sorted_again_without_it(tree):
    sort_second_night_with_copy(tree)
    tree.storage.delete_file("in/1/b.dat")
    tree.storage.delete_directory("sorted/1")
    tree.sort(["in/1"], "sorted/1", ["in/1/a.dat"], exclude_outputs(tree, "sorted/2"))
    sort_late_files(tree, [COPY_PATH])


@pytest.mark.parametrize("case", ["renamed", "release_1_0"])
def test_unchanged_source_proves_that_the_holder_was_sorted_again(tree, case):
    if case == "release_1_0":
        convert_input_list_to_release_1_0(tree.create_job(["in/1"], "sorted/1"))
    sort_second_night_with_copy(tree)
    path = "in/1/renamed.dat" if case == "renamed" else "in/1/a.dat"
    if case == "renamed":
        tree.move_file("in/1/a.dat", path)
    tree.storage.delete_file("in/1/b.dat")
    tree.storage.delete_directory("sorted/1")
    tree.sort(["in/1"], "sorted/1", [path], exclude_outputs(tree, "sorted/2"))
    sort_late_files(tree, [COPY_PATH])


def test_late_copy_is_recorded_in_one_empty_output(tree):
    sort_second_night(tree)
    tree.write_records(COPY_PATH, tree.records["in/1/b.dat"])
    job = tree.sort(["in/2"], "sorted/2-late-1", [], exclude_outputs(tree, "sorted/1", "sorted/2"))
    [copy] = read_input_list(job)["skipped_copies"]
    assert (copy["url"], copy["output"]) == (tree.get_url(COPY_PATH), tree.get_url("sorted/1"))
    check_late_refusal(tree, "has no records that", "sorted/1")
    merge_first_night(tree)
    check_copy_refusal(tree)


def test_merged_output_inherits_the_copies_of_its_nights(tree):
    sort_second_night_with_copy(tree)
    merge_first_night(tree)
    tree.sort(["sorted/2"], "next-month", ["in/2/a.dat"])
    tree.check_refusal(["in/2"], f"{tree.get_url(COPY_PATH)}: may already be sorted",
                       options=exclude_outputs(tree, "next-month"))


def test_copy_of_another_night_does_not_stop_this_night(tree):
    sort_second_night_with_copy(tree)
    merge_first_night(tree)
    tree.write_records("in/3/report.dat", tree.records[COPY_PATH])
    tree.sort(["in/3"], "sorted/3", ["in/3/report.dat"], exclude_outputs(tree, "sorted/2"))


def test_copy_that_release_1_2_skipped_is_refused_by_its_url(tree):
    job = sort_second_night_with_copy(tree)
    path = f"{job.output}/{read_manifest(job)['input_list']}"
    content = re.sub(rb'"skipped_copies":\s*\[.*?\],\s*', b"", tree.storage.read_file(path),
                     flags=re.DOTALL)[:-20]
    content += xxhash.xxh3_64_hexdigest(content).encode() + b'"\n}\n'
    assert "skipped_copies" not in json.loads(content)
    tree.storage.write_file(path, content)
    merge_first_night(tree)
    check_late_refusal(tree, f"{tree.get_url(COPY_PATH)}: has changed since output=")
    sort_late_files(tree, [], tree.get_url("month"))


@pytest.mark.parametrize("path", ["in/1/late.dat", "in/1/a.dat"], ids=["new_name", "reused_name"])
def test_late_file_of_a_merged_night_does_not_release_its_copies(tree, path):
    sort_second_night_with_copy(tree)
    merge_first_night(tree)
    tree.storage.delete_directory("in/1")
    tree.write_files(path)
    tree.sort(["in/1"], "sorted/1", [path], exclude_outputs(tree, "sorted/2"))
    check_copy_refusal(tree)


def test_copy_of_a_late_file_is_released_only_by_a_new_first_output(tree):
    tree.write_files("in/1/late.dat")
    tree.sort(["in/1"], "sorted/1-late-1", ["in/1/late.dat"], exclude_outputs(tree, "sorted/1"))
    tree.move_file("in/1/late.dat", "in/2/copy.dat")
    sort_second_night(tree)
    tree.storage.delete_directory("sorted/1-late-1")
    check_copy_refusal(tree, "in/2/copy.dat")

    tree.storage.delete_directory("sorted/1")
    tree.sort(["in/1"], "sorted/1", ["in/1/a.dat", "in/1/b.dat"], exclude_outputs(tree, "sorted/2"))
    sort_late_files(tree, ["in/2/copy.dat"])


def test_several_copies_are_sorted_once_their_holder_is_sorted_again_without_them(tree):
    tree.write_files("in/1/c.dat")
    tree.storage.delete_directory("sorted/1")
    tree.sort(["in/1"], "sorted/1", ["in/1/a.dat", "in/1/b.dat", "in/1/c.dat"])
    tree.move_file("in/1/a.dat", "in/2/moved-a.dat")
    tree.move_file("in/1/b.dat", "in/2/moved-b.dat")
    sort_second_night(tree)
    tree.storage.delete_directory("sorted/1")
    tree.sort(["in/1"], "sorted/1", ["in/1/c.dat"], exclude_outputs(tree, "sorted/2"))
    sort_late_files(tree, ["in/2/moved-a.dat", "in/2/moved-b.dat"])
