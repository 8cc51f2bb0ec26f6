"""A copy that arrives between the seal and the commit adds no missing records."""

import json

import jsonschema
import pytest

from support.checker import read_manifest
from support.cluster import REPOSITORY
from support.inputs import InputTree
from support.reader_warnings import list_warnings

pytestmark = pytest.mark.usefixtures("storage_environment")


@pytest.mark.parametrize("policy, has_new_file", [("skip", False), ("skip", True), ("keep", False)])
def test_only_a_copy_that_would_be_skipped_gives_no_warning(cluster, policy, has_new_file):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.late_files"))
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    job = tree.create_job(["in"], "night", options=["--duplicate-files", policy])
    cluster.submit_job(job)
    coordinator.wait_for_fault("coordinator.late_files", "block")
    tree.write_records("in/copy.dat", tree.records["in/a.dat"])
    tree.write_files(*["in/new.dat"] * has_new_file)
    gate.open()
    tree.submit(job, expected_status=0)
    assert tree.get_url("in/copy.dat") in read_manifest(job)["late_files"]
    tree.submit(tree.create_job(["night"], "month"), expected_status=0)
    expected_names = ["copy.dat"] * (policy == "keep") + ["new.dat"] * has_new_file
    for output in ("night", "month"):
        warnings = list_warnings(cluster, tree.get_url(output))
        assert [line.rpartition("/")[2] for line in warnings] == expected_names


@pytest.mark.parametrize("policy", ["skip", "refuse"])
def test_repeated_late_file_gives_no_warning_after_the_late_job(cluster, policy):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.late_files"))
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    options = ["--duplicate-files", policy]
    job = tree.create_job(["in"], "night", options=options)
    cluster.submit_job(job)
    coordinator.wait_for_fault("coordinator.late_files", "block")
    tree.write_files("in/b.dat", "in/c.dat")
    if policy == "skip":
        tree.write_records("in/repeat.dat.gz", tree.records["in/b.dat"])
    gate.open()
    tree.submit(job, expected_status=0)
    details = read_manifest(job)["late_file_details"]
    schema = json.loads((REPOSITORY / "docs/manifest.schema.json").read_text())
    jsonschema.validate(read_manifest(job), schema)
    assert set(details[0]) == set(schema["$defs"]["late_file"]["properties"])
    assert [file["url"] for file in details if not file["is_copy"]] == [
        tree.get_url("in/b.dat"), tree.get_url("in/c.dat")]
    assert list_warnings(cluster, tree.get_url("night"))
    tree.sort(["in"], "night-late-1", ["in/b.dat", "in/c.dat"],
              [*options, "--exclude-sorted", tree.get_url("night")])
    assert list_warnings(cluster, tree.get_url("night"), tree.get_url("night-late-1")) == []


@pytest.mark.parametrize("policy", ["skip", "refuse"])
def test_upload_that_is_empty_at_the_commit_gives_a_warning(cluster, policy):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.late_files"))
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    job = tree.create_job(["in"], "night", options=["--duplicate-files", policy])
    cluster.submit_job(job)
    coordinator.wait_for_fault("coordinator.late_files", "block")
    paths = ["in/b.dat", "in/c.dat", "in/d.dat.gz"]
    for path in paths:
        tree.write_records(path, tree.records["in/a.dat"][:0])
    gate.open()
    tree.submit(job, expected_status=0)
    tree.write_files(*paths)
    assert [file["is_copy"] for file in read_manifest(job)["late_file_details"]] == [False] * 3
    [warning] = list_warnings(cluster, tree.get_url("night"))
    assert tree.get_url("in/b.dat") in warning
    tree.sort(["in"], "night-late-1", paths, ["--exclude-sorted", tree.get_url("night")])
    assert list_warnings(cluster, tree.get_url("night"), tree.get_url("night-late-1")) == []
