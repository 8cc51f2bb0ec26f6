"""Each check fails on a history that breaks its guarantee."""

import json

import pytest

from chaos import checker
from chaos.input_report import LIST_NAMES
from chaos.reader import observe_output
from chaos.storage_client import PosixClient

OUTPUT = "outputs/0-0"
ERROR = {"code": "input_changed", "message": "the file is gone", "path": "/input"}


def make_status(state, job_id="a", phase="reduce", error=None, reduce_rerun_count=0,
                map_count=1):
    return {"job_id": job_id, "output": f"/load/{OUTPUT}", "state": state, "phase": phase,
            "error": error, "maps": {"completed": map_count, "total": 1}, "coordinator_restarts": 0,
            "reduces": {"completed": int(phase == "reduce"), "reruns": reduce_rerun_count}}


def make_command(reply, command="submit", exit_status=0, key="first", scenario="submit_and_wait"):
    return {"type": "command", "command": command, "arguments": ["a"], "exit_status": exit_status,
            "reply": reply, "output": OUTPUT, "dataset": "scans", "key": key, "scenario": scenario}


def make_listing(*statuses):
    return {"type": "command", "command": "status", "arguments": [], "exit_status": 0,
            "reply": {"jobs": statuses}, "listed_job_count": len(statuses)}


def make_phase_listing(phase, restart_count=0):
    return make_listing({**make_status("running", phase=phase),
                         "coordinator_restarts": restart_count})


def make_read(job_id="a", digest="first digest", record_counts=(10_000, 10_000), problems=(),
              **urls_by_list):
    manifest = {"job_id": job_id, "ranges": [{"record_count": count} for count in record_counts],
                "input_warning": "", **dict.fromkeys(LIST_NAMES, []), **urls_by_list}
    return {"type": "read", "output": OUTPUT, "manifest": job_id and manifest, "digest": digest,
            "problems": problems}


def make_csv_read(*content_sizes):
    ranges = [{"record_count": 10_000, "content_bytes": size, "first_key": "00"}
              for size in content_sizes]
    return make_read(format={"header": ""}, ranges=ranges)


def find_failed_checks(*events):
    """Gives the events consecutive times, unless they have their own."""
    dataset = {"type": "dataset", "name": "scans",
               "digests": {"first": "first digest", "second": "second digest"}}
    return set(checker.find_violations([{"start": index, "end": index + 0.5, **event}
                                        for index, event in enumerate([dataset, *events])]))


RUNNING = make_listing(make_status("running"))
SAMPLING, MAPPING = (make_phase_listing(name) for name in ("sample", "map"))
SUCCESS = make_command(make_status("succeeded"))
CANCELLATION = make_command(make_status("cancelled"), "cancel")
INPUT_FAILURE = make_command(make_status("failed", error=ERROR), exit_status=1,
                             scenario="delete_input")
READ_COMMAND = {"type": "read_command", "outputs": [OUTPUT], "exit_status": 0,
                "digest": "first digest"}
ROLLBACK = {"type": "fault", "kind": "state_rollback"}
RESTORE_FAILURE = make_listing(make_status(
    "failed", error={"code": "state_restored", "message": "it was cancelled", "path": None}))
RESENDING_SUBMISSION = {**make_command(make_status("running"), scenario="send_input_again"),
                        "arguments": ["--detach"]}
SECOND_JOB = make_command(make_status("succeeded", "b"))
RECOMPUTING = make_listing(make_status("running", reduce_rerun_count=1))
CHANGING_SUCCESS = make_command(make_status("succeeded"), scenario="change_files")
PREPARATION = {**make_command(make_status("prepared"), scenario="change_files"),
               "arguments": ["--prepare"]}


def make_input_states(*states, digest="first digest", failure_count=0):
    """Each state maps names to contents, and only a.dat with content 1 gives `digest`. The first
    state ends after the history's first event, and the others before its second."""
    descriptions = [
        {"files": {name: {"origin": content, "content": content, "version": content}
                   for name, content in contents.items()},
         "start": 1.6 if index else 0, "end": 99 if index == len(states) - 1 else 1.7,
         "digest": digest if contents.get("a.dat") == 1 else None}
        for index, contents in enumerate(states)]
    return {"type": "input_states", "output": OUTPUT, "recorded_names": ["a.dat"],
            "states": descriptions, "failure_count": failure_count}


def make_changing_history(*states, **urls_by_list):
    """The job is prepared in the first state, and commits in the last."""
    return [PREPARATION, RUNNING, CHANGING_SUCCESS, make_read(**urls_by_list),
            make_input_states(*states)]


ONE_FILE, TWO_FILES, CHANGED_FILE = {"a.dat": 1}, {"a.dat": 1, "b.dat": 2}, {"a.dat": 3}

VIOLATIONS = [
    *((checker.check_changing_input_is_sorted_or_reported, events) for events in (
        [CHANGING_SUCCESS, make_read(), make_input_states(ONE_FILE, digest=None)],
        [CHANGING_SUCCESS, make_read(), make_input_states(TWO_FILES)],
        [make_read(None), make_input_states(ONE_FILE)],
        [CHANGING_SUCCESS, make_read(), make_input_states(ONE_FILE, failure_count=1)],
        [ROLLBACK, CHANGING_SUCCESS, make_read(), make_input_states(ONE_FILE, failure_count=2)],
        make_changing_history(ONE_FILE, TWO_FILES),
        make_changing_history(ONE_FILE, CHANGED_FILE),
        make_changing_history(ONE_FILE, changed_files=["/a.dat"]),
        make_changing_history(TWO_FILES, ONE_FILE),
        make_changing_history(ONE_FILE, removed_sources=["/a.dat"]),
        make_changing_history({"b.dat": 1}, ONE_FILE, removed_sources=["/b.dat"]))),
    (checker.check_job_never_restarts,
     [RUNNING, INPUT_FAILURE, make_listing(make_status("running", phase="map", map_count=0))]),
    *((checker.check_job_never_restarts, events) for events in (
        [INPUT_FAILURE, SECOND_JOB],
        [RESENDING_SUBMISSION, SECOND_JOB],
        [RESENDING_SUBMISSION, MAPPING],
        # No backup that lacks the first job is restored before the second.
        [ROLLBACK, INPUT_FAILURE, SECOND_JOB],
        [INPUT_FAILURE, ROLLBACK, SECOND_JOB],
        [INPUT_FAILURE, SECOND_JOB, {**ROLLBACK, "start": 0}])),
    (checker.check_output_is_sorted_input, [SUCCESS, make_read(digest="other")]),
    (checker.check_output_is_sorted_input,
     [SUCCESS, make_command(make_status("succeeded"), key="second"), make_read()]),
    (checker.check_read_command_returns_the_records,
     [SUCCESS, make_read(), {**READ_COMMAND, "digest": "other"}]),
    (checker.check_read_command_returns_the_records,
     [SUCCESS, make_read(), {**READ_COMMAND, "exit_status": 1, "stderr": "wrong checksum"}]),
    (checker.check_read_command_returns_the_records,
     [{**READ_COMMAND, "outputs": [OUTPUT, "late"], "dataset": "scans", "key": "first",
       "digest": "second digest"}]),
    (checker.check_complete_output_reports_no_omission,
     [make_command({**make_status("succeeded"), "changed_files": ["/input"]})]),
    (checker.check_no_partial_output, [make_read(None, problems=["no manifest"])]),
    (checker.check_success_is_published, [SUCCESS, make_read(None)]),
    (checker.check_success_is_published, [SUCCESS, make_read("b")]),
    (checker.check_output_is_immutable, [make_read(), make_read(None), SUCCESS]),
    (checker.check_output_is_immutable, [SUCCESS, make_read(), make_read(record_counts=[20_000])]),
    (checker.check_one_job_per_output, [SUCCESS, make_command(make_status("succeeded", "b"))]),
    (checker.check_one_job_per_output,
     [make_listing(make_status("running"), make_status("queued", "b"))]),
    (checker.check_accepted_job_is_known, [RUNNING, make_listing()]),
    (checker.check_accepted_job_is_known, [RUNNING, ROLLBACK, make_listing()]),
    (checker.check_accepted_job_is_known, [ROLLBACK, RUNNING, make_listing()]),
    (checker.check_accepted_job_is_known,
     [RUNNING, make_command({"error": {"code": "not_found"}}, "wait", 2)]),
    (checker.check_outcome_is_final, [SUCCESS, RUNNING]),
    (checker.check_outcome_is_final, [CANCELLATION, RUNNING]),
    (checker.check_unsuccessful_job_publishes_nothing, [CANCELLATION, make_read()]),
    (checker.check_unsuccessful_job_publishes_nothing, [make_read(), INPUT_FAILURE]),
    (checker.check_job_never_restarts, [RUNNING, SAMPLING]),
    (checker.check_job_never_restarts, [MAPPING, SAMPLING]),
    (checker.check_job_never_restarts, [MAPPING, MAPPING, make_phase_listing("sample", 1)]),
    (checker.check_job_never_restarts,
     [MAPPING, *[make_phase_listing("map", 1)] * 2, make_phase_listing("sample", 2)]),
    (checker.check_job_never_restarts,
     [SAMPLING, make_listing(make_status("running", phase="plan"))]),
    (checker.check_accepted_range_is_kept, [RECOMPUTING]),
    (checker.check_accepted_range_is_kept, [ROLLBACK, RESENDING_SUBMISSION, RECOMPUTING]),
    (checker.check_accepted_range_is_kept, [RESENDING_SUBMISSION, RECOMPUTING, ROLLBACK]),
    (checker.check_faults_only_delay, [make_listing(make_status("failed", error=ERROR))]),
    (checker.check_faults_only_delay, [ROLLBACK, RESTORE_FAILURE]),
    (checker.check_faults_only_delay,
     [make_command({}, "cancel", exit_status=3), RESTORE_FAILURE]),
    (checker.check_faults_only_delay,
     [make_command({}, "cancel", exit_status=1), {**ROLLBACK, "start": 0}, RESTORE_FAILURE]),
    (checker.check_faults_only_delay,
     [CANCELLATION, {**ROLLBACK, "start": 0}, RESTORE_FAILURE,
      make_listing(make_status("failed", error=ERROR))]),
    (checker.check_faults_only_delay, [make_command({"error": ERROR}, exit_status=2)]),
    (checker.check_failure_names_its_cause, [{**INPUT_FAILURE, "reply": make_status("failed")}]),
    (checker.check_exit_status, [{**INPUT_FAILURE, "exit_status": 0}]),
    (checker.check_exit_status, [make_command(make_status("running"), exit_status=1)]),
    (checker.check_exit_status, [make_command(make_status("succeeded"), "cancel")]),
    (checker.check_ranges_are_balanced, [SUCCESS, make_read(record_counts=[8_999, 11_001])]),
    (checker.check_ranges_are_balanced, [SUCCESS, make_csv_read(8_700_000, 11_300_000)]),
    (checker.check_memory_budget,
     [{"type": "memory", "peak_bytes": 49 << 20, "budget_bytes": 16 << 20}]),
    (checker.check_no_leftover, [{"type": "leftover", "paths": ["part.tmp"]}]),
    (checker.check_no_crash, [{"type": "crash", "message": "SIGSEGV"}]),
    (checker.check_no_hang, [{"type": "hang", "message": "submit"}]),
]


@pytest.mark.parametrize(("check", "events"), VIOLATIONS)
def test_violation_fails_only_its_check(check, events):
    assert find_failed_checks(*events) == {check.__name__}


def test_every_check_has_a_violation():
    assert {check for check, _ in VIOLATIONS} == set(checker.CHECKS)


@pytest.mark.parametrize("events", [
    [RUNNING, make_read(None), INPUT_FAILURE, RUNNING, make_read(), SUCCESS, make_read()],
    [SUCCESS, {**make_read(None), "start": 0}, {**RUNNING, "start": 0}],
    [RUNNING, {**ROLLBACK, "start": 0}, make_listing()],
    [CHANGING_SUCCESS, make_read(), make_input_states(ONE_FILE, CHANGED_FILE)],
    make_changing_history(ONE_FILE, TWO_FILES, late_files=["/b.dat"]),
    make_changing_history(ONE_FILE, CHANGED_FILE, changed_files=["/a.dat"]),
    make_changing_history(TWO_FILES, ONE_FILE, removed_sources=["/b.dat"]),
    make_changing_history({"b.dat": 1}, ONE_FILE),
    [ROLLBACK, CHANGING_SUCCESS, make_read(), make_input_states(ONE_FILE, failure_count=1)],
    [MAPPING, *[make_phase_listing("sample", 1)] * 3],
    [INPUT_FAILURE, {**ROLLBACK, "start": 0}, SECOND_JOB],
    [RESENDING_SUBMISSION, ROLLBACK, RECOMPUTING],
    [RUNNING, INPUT_FAILURE, MAPPING],
    [RUNNING, CANCELLATION, {**ROLLBACK, "start": 0}, RESTORE_FAILURE],
], ids=["resumed_job", "concurrent_requests", "job_accepted_after_the_backup",
        "change_that_may_follow_the_commit", "late_file", "changed_file", "removed_file",
        "renamed_file", "submission_lost_in_a_rollback", "unlogged_cuts",
        "second_job_after_a_forgotten_one", "range_of_a_restored_job", "job_with_deleted_input",
        "cancellation_that_a_backup_lacks"])
def test_valid_history_passes(events):
    assert find_failed_checks(*events) == set()


@pytest.mark.parametrize(("path", "content"), [
    ("_manifest.json", None), ("_manifest.json", b"{"), ("part-00000.dat", None),
    ("part-00000.dat", b"a"), ("part-00001.dat", b"ab"), ("_checksums-00000.bin", None),
    ("_checksums-00000.bin", b"a")])
def test_reader_reports_partial_output(tmp_path, path, content):
    storage = PosixClient(tmp_path)
    storage.write_file("output/_inputs.json", b"{}")
    storage.write_file("output/part-00000.dat", b"ab")
    storage.write_file("output/_checksums-00000.bin", bytes(8))
    storage.write_file("output/_manifest.json", json.dumps(
        {"record_size": 1, "input_list": "_inputs.json",
         "checksum_files": [{"path": "_checksums-00000.bin", "size_bytes": 8}],
         "ranges": [{"path": "part-00000.dat", "record_count": 2}]}).encode())
    assert observe_output(storage, "output")["problems"] == []
    storage.delete_file(f"output/{path}")
    if content is not None:
        storage.write_file(f"output/{path}", content)
    assert observe_output(storage, "output")["problems"]


@pytest.mark.parametrize(("content", "is_valid"), [
    (b'a\n"1\n"\n2\n', True), (b'"1\n"\n2\n', False), (b'a\n"1\n"\n', False),
    (b'a\n"1\n"\n2\n"', False)])
def test_reader_counts_csv_records(tmp_path, content, is_valid):
    storage = PosixClient(tmp_path)
    storage.write_file("output/_inputs.json", b"{}")
    storage.write_file("output/part-00000.csv", content)
    storage.write_file("output/_manifest.json", json.dumps(
        {"format": {"header": "a\n"}, "input_list": "_inputs.json",
         "ranges": [{"path": "part-00000.csv", "record_count": 2}]}).encode())
    assert (observe_output(storage, "output")["problems"] == []) == is_valid
