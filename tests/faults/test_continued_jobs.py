"""A job that is continued with another option or other files gives what a new job would."""

import dataclasses
import hashlib
import re

import pytest

from support.cluster import REPOSITORY
from support.job_outcomes import HEADER, make_csv, read_outcome, run_submission

SEAL_POINT = "coordinator.seal_listing"
TEXT_OPTIONS = ("--key", "id:int")
FIXED_OPTIONS = ("--key", "0:4", "--record-size", 10)
TEXT_FILES = {"b.csv": make_csv("b"), "c.csv": make_csv("c")}
FIXED_FILES = {f"{name}.dat": b"".join(b"%04d%s----\n" % (index * 37 % 50, name.encode())
                                       for index in range(50)) for name in "bc"}
BAD_FILE = {"d.csv": make_csv("d", bad_indexes=[5, 9])}


def make_checksums(files):
    return "".join(f"{hashlib.sha256(content).hexdigest()}  {name}\n"
                   for name, content in files.items()).encode()


@dataclasses.dataclass
class OptionCase:
    """Two commands differ by `options`, which have an effect on `files`."""
    options: tuple
    files: dict = dataclasses.field(default_factory=lambda: TEXT_FILES)
    common_options: tuple = TEXT_OPTIONS
    replaced_options: tuple = ()


def make_fixed_case(*options):
    return OptionCase(options, FIXED_FILES, FIXED_OPTIONS)


# By the path of the field in the identity table.
OPTION_CASES = {
    "key": OptionCase(("--key", "text"), common_options=(), replaced_options=TEXT_OPTIONS),
    "record_size": OptionCase(("--record-size", 20), FIXED_FILES, ("--key", "0:4"),
                              ("--record-size", 10)),
    "text_format": OptionCase(("--null", "0")),
    "requested_text_format": OptionCase(("--input-format", "csv"),
                                        {**TEXT_FILES, "d.txt": make_csv("d")}),
    "input_options.record_terminator": make_fixed_case("--record-terminator", "lf"),
    "input_options.header_bytes": make_fixed_case("--header-bytes", 10),
    "input_options.header_prefix": OptionCase(("--header-prefix", "0000b"), FIXED_FILES,
                                              (*FIXED_OPTIONS, "--header-bytes", 10)),
    "input_options.trailer_bytes": make_fixed_case("--trailer-bytes", 10),
    "compression": OptionCase(("--compression", "zstd")),
    "deduplication": OptionCase(("--unique", "id")),
    "range_count": OptionCase(("--ranges", 3)),
    "range_size_bytes": OptionCase(("--range-size", "1MiB")),
    "input_urls": OptionCase(("--input", "other")),
    "input_options.exclude_patterns": OptionCase(("--exclude", "c.csv")),
    "input_options.duplicate_files": OptionCase(
        ("--duplicate-files", "keep"), {**TEXT_FILES, "d.csv": make_csv("b")},
        replaced_options=("--duplicate-files", "skip")),
    "input_options.include_patterns": OptionCase(
        ("--include", "*.part"), {**TEXT_FILES, "d.csv.part": make_csv("d")},
        (*TEXT_OPTIONS, "--input-format", "csv", "--max-bad-files", 1)),
    "input_options.overlap_patterns": OptionCase(
        ("--allow-overlap", "d.csv"), {**TEXT_FILES, "d.csv": make_csv("b", 60)}),
    "input_options.requires_checksums": OptionCase(
        ("--require-checksums",),
        {**TEXT_FILES, "SHA256SUMS": make_checksums({"b.csv": TEXT_FILES["b.csv"]})},
        (*TEXT_OPTIONS, "--max-bad-files", 1)),
    "input_options.max_bad_record_count": OptionCase(
        ("--max-bad-records", 2), {**TEXT_FILES, **BAD_FILE}, (*TEXT_OPTIONS, "--max-bad-files", 1),
        ("--max-bad-records", 1)),
    "input_options.max_bad_file_count": OptionCase(("--max-bad-files", 1),
                                                   {**TEXT_FILES, **BAD_FILE}),
    "allow_empty": OptionCase(("--allow-empty",), {"b.csv": HEADER}),
    "expected_record_count": OptionCase(("--expect-records", 79)),
    "stable": OptionCase(("--stable",)),
    "columns": make_fixed_case("--columns", "name=4:1:text"),
    "deadline_unix_ms": OptionCase(("--deadline", "4h")),
    "run_storage_url": OptionCase(("--run-storage", "runs")),
    "priority": OptionCase(("--priority", 3)),
}
UNTESTED_FIELDS = {
    "output_url": "selects the job", "prepare": "is one of the stages",
    **dict.fromkeys(["prefix_urls", "link_urls"], "follows from --input"),
    "trusts_upload_checksums": "needs S3",
    **dict.fromkeys(["expected_worker_count", "stops_with_client"], "only `sort` sets it"),
    **dict.fromkeys(["stores_sources", "dataset", "input_warnings"], "only datasets set it"),
    **dict.fromkeys(["input_options.excluded_output_urls",
                     "input_options.transient_exclude_patterns"], "only release 1.3 set it"),
}

OTHER_COLUMNS = {"header": b"id,text,note\n", "suffix": b",n"}
# The files before the interruption beside TEXT_FILES, and the changes. None deletes a file.
FILE_CASES = {
    "unchanged": (BAD_FILE, {}),
    "added": ({}, {"a.csv": make_csv("a")}),
    "deleted": ({}, {"c.csv": None}),
    "renamed": ({}, {"c.csv": None, "a.csv": make_csv("c")}),
    "grown": ({}, {"c.csv": make_csv("c", 50)}),
    "rewritten": ({}, {"c.csv": make_csv("z")}),
    "emptied": ({}, {"c.csv": b""}),
    "filled": ({"a.csv": b""}, {"a.csv": make_csv("a", header=b'"id",text\r\n')}),
    "filled_badly": ({"a.csv": b""}, {"a.csv": b"no,key\n1,2\n"}),
    "damaged": ({}, {"c.csv": make_csv("c", bad_indexes=[3])}),
    "repaired": (BAD_FILE, {"d.csv": make_csv("d")}),
    "repaired_first_file": ({"a.csv": b"no,key\n"},
                            {"a.csv": make_csv("a", header=b'"id",text\n')}),
    "repaired_with_backup": (BAD_FILE, {"d.csv": make_csv("d"), "d.csv.bak": BAD_FILE["d.csv"]}),
    "contradicted_by_checksum": ({}, {"SHA256SUMS": make_checksums({"c.csv": b"other"})}),
    "other_header_added": ({}, {"a.csv": make_csv("a", header=b'"id","text"\r\n')}),
    "other_header_added_and_grown": ({}, {"a.csv": make_csv("a", header=b'"id","text"\r\n'),
                                          "c.csv": make_csv("c", 50)}),
    "other_columns_added": ({}, {"a.csv": make_csv("a", **OTHER_COLUMNS)}),
    "other_columns_added_and_grown": ({}, {"a.csv": make_csv("a", **OTHER_COLUMNS),
                                           "c.csv": make_csv("c", 50)}),
    "other_format_added": ({}, {"a.log": make_csv("a")}),
    "other_format_added_and_grown": ({}, {"a.log": make_csv("a"), "c.csv": make_csv("c", 50)}),
    "copy_added_and_grown": ({}, {"a.csv": make_csv("b"), "c.csv": make_csv("c", 50)}),
}


def read_identity_table():
    """Returns the effect of each field."""
    source = (REPOSITORY / "src/scheduler/jobs/job_identity.cc").read_text()
    return dict(re.findall(r'^    \{"([a-z_.]+)", (k[A-Za-z]+)', source, re.MULTILINE))


class Scenario:
    """One input directory, and a job on it that stops at a given stage."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.storage = cluster.storage
        self.gate = cluster.create_gate()
        self.gate.open()
        self.coordinator = cluster.start_coordinator(faults=self.gate.make_rule(SEAL_POINT))
        cluster.start(1)
        self.output_count = 0

    def write_files(self, files):
        for name, content in files.items():
            if content is None:
                self.storage.delete_file(f"input/{name}")
            else:
                self.storage.write_file(f"input/{name}", content)

    def run_command(self, options, output_path=None):
        """Runs a new job, unless `output_path` is given."""
        return run_submission(self.cluster, ["input"], output_path or self.create_output_path(),
                              options)

    def create_output_path(self):
        self.output_count += 1
        return f"output-{self.output_count}"

    def stop_job(self, stage, options, output_path):
        """Returns the id of the job. At the stage "running", the gate stays closed."""
        if stage in ("prepared", "finished"):
            outcome = self.run_command([*options, *["--prepare"] * (stage == "prepared")],
                                       output_path)
            assert outcome.report["state"] == {"finished": "succeeded"}.get(stage, stage)
            return outcome.report["job_id"]
        self.gate.close()
        fault_count = self.coordinator.count_faults(SEAL_POINT)
        job_id = self.cluster.run_client(
            "submit", "--detach", "--input", self.storage.get_url("input"), "--output",
            self.storage.get_url(output_path), *options)["job_id"]
        self.cluster.wait_for_status(
            job_id, lambda _: self.coordinator.count_faults(SEAL_POINT) > fault_count)
        if stage == "sealed":
            self.storage.write_file(f"{output_path}/foreign", b"x")
            self.gate.open()
            status = self.cluster.wait_for_job(job_id, expected_status=1)
            assert status["phase"] == "commit", status
            self.storage.delete_file(f"{output_path}/foreign")
        return job_id

    def run_new_job(self, options, absent_names):
        """Runs it without the files of `absent_names`."""
        files = {name: self.storage.read_file(f"input/{name}") for name in absent_names}
        self.write_files(dict.fromkeys(files))
        outcome = self.run_command(options)
        self.write_files(files)
        return outcome


def test_each_field_of_the_identity_table_has_a_case():
    assert sorted(read_identity_table()) == sorted([*OPTION_CASES, *UNTESTED_FIELDS])


@pytest.mark.parametrize("field", OPTION_CASES)
def test_other_option_is_refused_or_gives_the_output_of_a_new_job(cluster, storage, field):
    case = OPTION_CASES[field]
    scenario = Scenario(cluster)
    scenario.write_files(case.files)
    storage.write_file("other/e.csv", make_csv("e"))
    storage.write_file("runs/.keep", b"")
    commands = [[storage.get_url(option) if option in ("other", "runs") else option
                 for option in (*case.common_options, *options)]
                for options in (case.replaced_options, case.options)]
    new_outcomes = [scenario.run_command(command) for command in commands]
    assert any(outcome.is_success for outcome in new_outcomes)
    for first, second in [(0, 1), (1, 0)]:
        expected = new_outcomes[second]
        for stage in ("prepared", "sealed", "finished") if new_outcomes[first].is_success else ():
            output_path = scenario.create_output_path()
            job_id = scenario.stop_job(stage, commands[first], output_path)
            outcome = scenario.run_command(commands[second], output_path)
            description = f"stage={stage} command={commands[second]} report={outcome.report}"
            if stage == "finished":
                # A finished job is never extended, and names the files that it lacks.
                lacks_more = outcome.is_success and expected.is_success and (
                    set(outcome.omitted_names) > set(expected.omitted_names))
                assert not outcome.is_success or outcome == expected or lacks_more, description
            elif read_identity_table()[field] == "kRuns":
                assert "is in use" in outcome.report["error"]["message"], description
            else:
                assert outcome == expected, description
                assert not outcome.is_success or outcome.report["job_id"] == job_id, description
            if stage != "finished" and not outcome.is_success:
                cluster.run_client("cancel", job_id)


@pytest.mark.parametrize("stage", ["running", "prepared", "sealed", "finished"])
@pytest.mark.parametrize("change", FILE_CASES)
def test_changed_file_is_refused_or_gives_the_output_of_a_new_job(cluster, change, stage):
    extra_files, changes = FILE_CASES[change]
    files = {**TEXT_FILES, **extra_files}
    options = (*TEXT_OPTIONS, "--max-bad-files", 1)
    scenario = Scenario(cluster)
    scenario.write_files(files)
    job_id = scenario.stop_job(stage, options, "output")
    scenario.write_files(changes)
    scenario.gate.open()
    outcome = (read_outcome(cluster, "output", cluster.wait_for_job(job_id, expected_status=None))
               if stage == "running" else scenario.run_command(options, "output"))

    has_only_new_files = not files.keys() & changes.keys() and "SHA256SUMS" not in changes
    if stage == "finished" and not has_only_new_files:
        # A finished job reads nothing again: its omitted file stays so, and only `verify` applies a
        # later checksum file.
        assert outcome.is_success == (change.startswith("repaired") or "SHA256SUMS" in changes)
        assert not outcome.is_success or outcome.omitted_names == list(extra_files)
    elif stage != "prepared" and has_only_new_files:
        assert outcome.late_names == list(changes), outcome.report
        assert outcome == scenario.run_new_job(options, outcome.late_names)
    elif stage == "running" and change == "repaired_first_file":
        # Only a submission tries a file again that its listing has left out.
        assert outcome.omitted_names == ["a.csv"]
    else:
        assert outcome == scenario.run_command(options), outcome.report
        assert not outcome.late_names
        assert (outcome.removed_names or []) == ["c.csv"] * (change == "deleted")
    assert not outcome.is_success or outcome.report["job_id"] == job_id


@pytest.mark.parametrize("is_taken", [False, True])
def test_attached_command_fails_if_the_job_takes_a_file_that_it_excludes(cluster, storage,
                                                                         is_taken):
    cluster.start_coordinator()
    storage.write_file("input/b.csv", make_csv("b"))
    arguments = ["--input", storage.get_url("input"), "--output", storage.get_url("output"),
                 *TEXT_OPTIONS]
    job_id = cluster.run_client("submit", "--detach", *arguments)["job_id"]
    client = cluster.start_process("submit", *cluster.get_coordinator_option(), *arguments,
                                   "--exclude", "test.csv")
    client.wait_for_log("no worker is available")
    storage.write_file("input/test.csv", make_csv("test"))
    if is_taken:
        storage.write_file("input/b.csv", make_csv("b", 50))
    cluster.start(1)
    assert cluster.wait_for_job(job_id)["record_count"] == (90 if is_taken else 40)
    assert client.wait_for_exit() == (1 if is_taken else 0)


def test_job_without_columns_takes_those_of_a_later_file(cluster):
    options = (*TEXT_OPTIONS, "--allow-empty")
    scenario = Scenario(cluster)
    scenario.write_files({"a.csv": b"\n", "b.csv": b""})
    job_id = scenario.stop_job("running", options, "output")
    scenario.write_files({"b.csv": make_csv("b")})
    scenario.gate.open()
    outcome = read_outcome(cluster, "output", cluster.wait_for_job(job_id))
    assert outcome == scenario.run_command(options)
    assert outcome.report["record_count"] == 40


def test_command_that_would_change_the_columns_of_unchanged_files_keeps_the_work(cluster):
    scenario = Scenario(cluster)
    scenario.write_files({"b.csv": make_csv("b")})
    job_id = scenario.stop_job("prepared", TEXT_OPTIONS, "output")
    scenario.write_files({"a.csv": make_csv("a", **OTHER_COLUMNS)})
    refusal = scenario.run_command((*TEXT_OPTIONS, "--max-bad-files", 1), "output")
    assert "a.csv: has another format or other columns" in refusal.report["error"]["message"]
    report = scenario.run_command((*TEXT_OPTIONS, "--exclude", "a.csv"), "output").report
    assert (report["job_id"], report["record_count"], report["maps"]["attempts"]) == (job_id, 40, 1)


def test_attached_command_only_raises_the_priority(cluster, storage):
    cluster.start_coordinator()
    storage.write_file("input/b.csv", make_csv("b"))

    def submit_job(output_path, priority):
        return cluster.run_client("submit", "--detach", "--input", storage.get_url("input"),
                                  "--output", storage.get_url(output_path), *TEXT_OPTIONS,
                                  "--priority", priority)["job_id"]
    other_id = submit_job("other", 1)
    for priority, expected_state in [(0, "running"), (2, "queued"), (-1, "queued")]:
        submit_job("output", priority)
        cluster.sync_state_log()
        assert cluster.get_status(other_id)["state"] == expected_state
