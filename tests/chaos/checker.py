"""Checks a history against the guarantees. Usage: python3 -m chaos.checker HISTORY_FILE

Each check yields a message for each violation. An event is `later` than another only if it started
after the other ended.
"""

import collections
import sys

from chaos.history import read_history
from chaos.input_report import LIST_NAMES, InputReport
from chaos.record_formats import MAX_CSV_RECORD_BYTES

BALANCE_LIMIT = 1.1
MIN_BALANCED_RECORD_COUNT = 10_000
ROW_OVERHEAD_BYTES = 8
MEMORY_OVERHEAD_BYTES = 32 << 20
RETAINED_JOB_COUNT = 1000
UNFINISHED_STATES = ("queued", "running")
# The scenarios in which a submission may meet another job's output, or a changed input.
REFUSABLE_SCENARIOS = ("submit_conflicting_jobs", "cancel_job", "delete_input", "change_files")


def get_output(status):
    return "/".join(status["output"].split("/")[-2:])


def has_restore_error(status):
    return (status["error"] or {}).get("code") == "state_restored"


def is_later(event, other):
    return event["start"] > other["end"]


class IndexedHistory:
    """A `report` is a pair of a command event and one job status in its reply."""

    def __init__(self, events):
        self.events = collections.defaultdict(list)
        self.reads_by_output = collections.defaultdict(list)
        self.reports_by_job = collections.defaultdict(list)
        self.reports = []
        for event in sorted(events, key=lambda event: event["end"]):
            self.events[event["type"]].append(event)
        for read in self.events["read"]:
            self.reads_by_output[read["output"]].append(read)
        for command in self.events["command"]:
            reply = command["reply"]
            # With exit status 3, the reply is an earlier status with the client's own error.
            is_status = "job_id" in reply and command["exit_status"] != 3
            for status in [reply] if is_status else reply.get("jobs", []):
                self.reports.append((command, status))
                self.reports_by_job[status["job_id"]].append((command, status))
        self.job_commands = [command for command in self.events["command"] if "output" in command]
        self.changing_outputs = self.find_outputs("change_files")
        self.listings = [event for event in self.events["command"] if "jobs" in event["reply"]]
        self.published_reads = [read for read in self.events["read"] if read["manifest"]]
        self.digests = {event["name"]: event["digests"] for event in self.events["dataset"]}
        self.rollbacks = [fault for fault in self.events["fault"]
                          if fault["kind"] == "state_rollback"]

    def find_outputs(self, *scenarios):
        return {command["output"] for command in self.job_commands
                if command["scenario"] in scenarios}

    def must_remember(self, earlier, later):
        """Returns whether the state that answered `later` includes what `earlier` was told."""
        if "replies may be stale" in later.get("stderr", ""):
            return False
        return is_later(later, earlier) and not self.is_rolled_back(earlier, later)

    def is_rolled_back(self, earlier, later):
        """Returns whether a backup that may lack `earlier` was restored before `later` ended."""
        return any(rollback["start"] <= earlier["end"]
                   and earlier["start"] <= rollback["end"] <= later["end"]
                   for rollback in self.rollbacks)

    def is_stopped_by_restore(self, report, status):
        """Returns whether the job has had a cancellation that a restored backup may lack."""
        return any(
            command["command"] == "cancel" and status["job_id"] in command["arguments"]
            and command["exit_status"] in (0, 3) and self.is_rolled_back(command, report)
            for command in self.events["command"])

    def find_first_reports(self, predicate):
        """Yields each job's first report whose status satisfies `predicate`."""
        for reports in self.reports_by_job.values():
            yield from [report for report in reports if predicate(report[1])][:1]

    def find_confirmation(self, job_id, predicate):
        """Returns the first command to which a leader repeated a status that satisfies
        `predicate`, or None. The leader has written its log in between."""
        first_commands = {}
        for command, status in self.reports_by_job[job_id]:
            if predicate(status) and self.must_remember(
                    first_commands.setdefault(status["coordinator_restarts"], command), command):
                return command
        return None

    def find_regressions(self, was_reached, is_regressed, may_be_unlogged=False):
        """With `may_be_unlogged`, another leader may lack a status that was never repeated."""
        for earlier, first in self.find_first_reports(was_reached):
            confirmation = (self.find_confirmation(first["job_id"], was_reached)
                            if may_be_unlogged else earlier)
            for later, status in self.reports_by_job[first["job_id"]]:
                is_same_leader = status["coordinator_restarts"] == first["coordinator_restarts"]
                evidence = earlier if is_same_leader else confirmation
                if is_regressed(status) and evidence and self.must_remember(evidence, later):
                    yield (f"job_id={first['job_id']} went from {first['state']}/{first['phase']} "
                           f"to {status['state']}/{status['phase']} at time={later['end']}")


def check_output_is_sorted_input(history):
    """Each output is the stable sort that was requested, by every client that was told success."""
    requested_digests = collections.defaultdict(set)
    confirmed_digests = collections.defaultdict(set)
    for command in history.job_commands:
        digest = history.digests[command["dataset"]][command["key"]]
        requested_digests[command["output"]].add(digest)
        if command["reply"].get("state") == "succeeded":
            confirmed_digests[command["output"]].add(digest)
    for read in history.published_reads:
        output, digest = read["output"], read["digest"]
        if output not in history.changing_outputs and (
                digest not in requested_digests[output] or confirmed_digests[output] - {digest}):
            yield f"output={output} has the wrong digest={digest}"


def check_changing_input_is_sorted_or_reported(history):
    """The recorded files existed together, and the manifest names what differs from them."""
    for event in history.events["input_states"]:
        output = event["output"]
        read = history.reads_by_output[output][-1]
        rollback_count = sum(event["states"][0]["start"] <= rollback["end"] <= event["end"]
                             for rollback in history.rollbacks)
        if event["failure_count"] > rollback_count:
            yield f"output={output} has failure_count={event['failure_count']} after the repair"
        if not read["manifest"]:
            yield f"output={output} is absent although its input was repaired"
        else:
            for problem in InputReport(history, event, read).list_problems():
                yield f"output={output} {problem}"


def check_read_command_returns_the_records(history):
    """One output gives the bytes of its files, and several give the sort of their whole input."""
    for read in history.events["read_command"]:
        expected_digests = {file["digest"] for file in history.reads_by_output[read["outputs"][0]]}
        if "dataset" in read:
            expected_digests = {history.digests[read["dataset"]][read["key"]]}
        if read["exit_status"] != 0:
            yield (f"outputs={read['outputs']} were read with exit_status={read['exit_status']}: "
                   f"{read['stderr']}")
        elif read["digest"] not in expected_digests:
            yield f"outputs={read['outputs']} were read with the wrong digest={read['digest']}"


def check_complete_output_reports_no_omission(history):
    """Only one scenario adds files or gives them other content."""
    reports = [(read["output"], read["manifest"]) for read in history.published_reads]
    reports += [(get_output(status), status) for _, status in history.reports]
    for output, report in reports:
        urls = report.get("late_files") or report.get("changed_files")
        if urls and output not in history.changing_outputs:
            yield f"job_id={report['job_id']} reports urls={urls} as late or changed"


def check_no_partial_output(history):
    for read in history.events["read"]:
        for problem in read["problems"]:
            yield f"output={read['output']}: {problem}"


def check_success_is_published(history):
    for command, status in history.find_first_reports(lambda job: job["state"] == "succeeded"):
        for read in history.reads_by_output[get_output(status)]:
            job_id = read["manifest"] and read["manifest"]["job_id"]
            if is_later(read, command) and job_id != status["job_id"]:
                yield f"job_id={status['job_id']} succeeded, but its output has job_id={job_id}"


def check_output_is_immutable(history):
    for output, reads in history.reads_by_output.items():
        first = next((read for read in reads if read["manifest"]), None)
        for read in reads if first else []:
            if is_later(read, first) and any(read[name] != first[name]
                                             for name in ("manifest", "digest")):
                yield f"output={output} changed at time={read['end']}"


def check_one_job_per_output(history):
    succeeded_outputs = [get_output(status) for _, status in history.find_first_reports(
        lambda job: job["state"] == "succeeded")]
    groups = [("succeeded", succeeded_outputs)]
    groups += [("unfinished", [get_output(status) for status in listing["reply"]["jobs"]
                               if status["state"] in UNFINISHED_STATES])
               for listing in history.listings]
    for state, outputs in groups:
        for output, job_count in collections.Counter(outputs).items():
            if job_count > 1:
                yield f"output={output} has {job_count} {state} jobs"


def check_accepted_job_is_known(history):
    first_commands = {job_id: reports[0][0] for job_id, reports in history.reports_by_job.items()}
    denials = [(command, command["arguments"][0]) for command in history.job_commands
               if (command["reply"].get("error") or {}).get("code") == "not_found"]
    for listing in history.listings:
        job_ids = {status["job_id"] for status in listing["reply"]["jobs"]}
        # Jobs that are not yet logged are not listed, but count towards the retention limit.
        if listing["listed_job_count"] < RETAINED_JOB_COUNT * 0.9:
            denials += [(listing, job_id) for job_id in first_commands.keys() - job_ids]
    for command, job_id in denials:
        if job_id in first_commands and history.must_remember(first_commands[job_id], command):
            yield f"job_id={job_id} was accepted, but is unknown at time={command['end']}"


def check_outcome_is_final(history):
    for state in ("succeeded", "cancelled"):
        yield from history.find_regressions(lambda job: job["state"] == state,
                                            lambda job: job["state"] != state)


def check_unsuccessful_job_publishes_nothing(history):
    for read in history.published_reads:
        reports = history.reports_by_job.get(read["manifest"]["job_id"], [])
        for command, status in reports:
            # A failed job can be resumed.
            is_final = status["state"] == "cancelled" or (
                status["state"] == "failed" and status is reports[-1][1])
            if is_final and (not history.rollbacks or history.must_remember(command, read)):
                yield f"job_id={status['job_id']} is {status['state']}, but published its output"


def check_job_never_restarts(history):
    """Only changed input returns a job to an earlier phase, and it keeps its other maps."""
    replanned_outputs = history.find_outputs("delete_input", "change_files")
    for tasks, earlier_phases in (("maps", ("plan",)),
                                  ("reduces", ("sample", "map", "rebalance"))):
        yield from history.find_regressions(
            lambda job: job[tasks]["completed"] > 0 and get_output(job) not in replanned_outputs,
            lambda job: job["phase"] in earlier_phases)
    # Maps may finish before the cuts are logged, and a successor then samples again.
    yield from history.find_regressions(
        lambda job: job["phase"] not in ("plan", "sample") and job["maps"]["completed"] > 0
        and get_output(job) not in replanned_outputs,
        lambda job: job["phase"] == "sample", may_be_unlogged=True)
    # The job's own file is in one map.
    yield from history.find_regressions(
        lambda job: job["phase"] == "reduce" and get_output(job) not in history.changing_outputs,
        lambda job: job["maps"]["total"] > 0 and job["maps"]["completed"] == 0)
    first_reports = list(history.find_first_reports(lambda job: True))
    for output in replanned_outputs | history.find_outputs("send_input_again"):
        reports = [report for report in first_reports if get_output(report[1]) == output]
        for (earlier, first), (later, second) in zip(reports, reports[1:]):
            if not history.is_rolled_back(earlier, later):
                yield (f"output={output} of job_id={first['job_id']} was started again, "
                       f"with job_id={second['job_id']}")


def check_accepted_range_is_kept(history):
    damaged_paths = [fault["target"] for fault in history.events["fault"]
                     if fault["kind"] in ("delete_staged_range", "replace_staged_range")]
    for report, status in history.find_first_reports(lambda job: job["reduces"]["reruns"] > 0):
        # A restored state may list files that a forgotten cancellation or commit removed.
        is_restored = any(command["start"] <= rollback["end"] <= report["end"]
                          for command in history.job_commands for rollback in history.rollbacks
                          if command["output"] == get_output(status))
        if not is_restored and not any(status["job_id"] in path for path in damaged_paths):
            yield f"job_id={status['job_id']} recomputed an accepted range"


def check_faults_only_delay(history):
    damaged_outputs = history.find_outputs("delete_input")
    for report, status in history.find_first_reports(has_restore_error):
        if not history.is_stopped_by_restore(report, status):
            yield f"job_id={status['job_id']} failed with error={status['error']}"
    for _, status in history.find_first_reports(
            lambda job: job["state"] == "failed" and not has_restore_error(job)):
        is_due_to_change = (get_output(status) in history.changing_outputs
                            and status["error"]["code"] in ("input_changed", "input_malformed"))
        if get_output(status) not in damaged_outputs and not is_due_to_change:
            yield f"job_id={status['job_id']} failed with error={status['error']}"
    for command in history.job_commands:
        if command["command"] == "submit" and "job_id" not in command["reply"] and not (
                command["exit_status"] == 3
                or command["exit_status"] == 2 and command["scenario"] in REFUSABLE_SCENARIOS):
            yield f"output={command['output']} was refused with reply={command['reply']}"


def check_failure_names_its_cause(history):
    for _, status in history.reports:
        error = status["error"] or {}
        # No file causes the failure of a restored job.
        names = ("code", "message", *([] if has_restore_error(status) else ["path"]))
        if status["state"] == "failed" and not all(map(error.get, names)):
            yield f"job_id={status['job_id']} failed with error={error}"


def check_exit_status(history):
    for command in history.events["command"]:
        state = command["reply"].get("state")
        expected_statuses = (0, 1, 2, 3)
        is_preparation = "--prepare" in command["arguments"]
        if command["command"] in ("submit", "wait") and "--detach" not in command["arguments"]:
            expected_statuses = {"succeeded": (0,), "prepared": (0,) if is_preparation else (1,),
                                 "failed": (1,), "cancelled": (1,),
                                 None: (1, 2, 3)}.get(state, (3,))
        elif command["command"] == "cancel":
            expected_statuses = (0,) if state == "cancelled" else (1, 2, 3)
        if command["exit_status"] not in expected_statuses:
            yield f"{command['command']} has exit_status={command['exit_status']}, state={state}"


def compute_row_bytes(manifest, entry):
    """All normalized keys of a job have the size of this range's first."""
    return (entry["content_bytes"] - len(manifest["format"]["header"])
            + entry["record_count"] * (len(entry["first_key"]) // 2 + ROW_OVERHEAD_BYTES))


def check_ranges_are_balanced(history):
    """Text is balanced by row bytes, and its ranges may exceed the limit by one row."""
    for read in history.published_reads:
        manifest = read["manifest"]
        sizes = [entry["record_count"] for entry in manifest["ranges"]]
        if not sizes or sum(sizes) < MIN_BALANCED_RECORD_COUNT * len(sizes):
            continue
        excess = 0
        if "format" in manifest:
            sizes = [compute_row_bytes(manifest, entry) for entry in manifest["ranges"]]
            excess = MAX_CSV_RECORD_BYTES
        if max(sizes) > BALANCE_LIMIT * sum(sizes) / len(sizes) + excess:
            yield f"output={read['output']} has range sizes={sizes}"


def check_memory_budget(history):
    for event in history.events["memory"]:
        if event["peak_bytes"] > event["budget_bytes"] + MEMORY_OVERHEAD_BYTES:
            yield f"peak_bytes={event['peak_bytes']} with budget_bytes={event['budget_bytes']}"


def check_no_leftover(history):
    return (f"paths={event['paths'][:5]}" for event in history.events["leftover"])


def check_no_crash(history):
    return (event["message"] for event in history.events["crash"])


def check_no_hang(history):
    return (event["message"] for event in history.events["hang"])


CHECKS = (check_output_is_sorted_input, check_changing_input_is_sorted_or_reported,
          check_read_command_returns_the_records, check_complete_output_reports_no_omission,
          check_no_partial_output, check_success_is_published,
          check_output_is_immutable, check_one_job_per_output, check_accepted_job_is_known,
          check_outcome_is_final, check_unsuccessful_job_publishes_nothing,
          check_job_never_restarts, check_accepted_range_is_kept, check_faults_only_delay,
          check_failure_names_its_cause, check_exit_status, check_ranges_are_balanced,
          check_memory_budget, check_no_leftover, check_no_crash, check_no_hang)


def find_violations(events):
    """Returns the first message of each check that fails, by the check's name."""
    history = IndexedHistory(events)
    return {check.__name__: message for check in CHECKS
            if (message := next(check(history), None)) is not None}


def find_interrupted_phase(history, fault):
    """Returns the last reported phase of a job that ran both before and after `fault`, or None."""
    for reports in history.reports_by_job.values():
        running = [report for report in reports if report[1]["state"] == "running"]
        phases = [status["phase"] for command, status in running if command["end"] < fault["end"]]
        if phases and any(is_later(command, fault) for command, _ in running):
            return phases[-1]
    return None


def count_coverage(events):
    """Returns how often each (group, name) of fault, request and outcome occurred."""
    history = IndexedHistory(events)
    counts = collections.Counter()
    for fault in history.events["fault"]:
        counts["faults", fault["kind"]] += 1
        if phase := find_interrupted_phase(history, fault):
            counts.update([("mid-job faults", fault["kind"]), ("mid-job faults by phase", phase)])
    counts.update(("commands by exit status", f"{command['command']}:{command['exit_status']}")
                  for command in history.events["command"])
    counts.update(("jobs", reports[-1][1]["state"]) for reports in history.reports_by_job.values())
    counts.update(("reads", "published" if read["manifest"] else "absent")
                  for read in history.events["read"])
    counts.update(("reads", "merged command" if "dataset" in read else "command")
                  for read in history.events["read_command"])
    for event in history.events["input_states"]:
        manifest = history.reads_by_output[event["output"]][-1]["manifest"] or {}
        counts.update(("outputs of changing input with", name) for name in LIST_NAMES
                      if manifest.get(name))
    for *_, (_, status) in history.reports_by_job.values():
        counts["recovery", "map_reruns"] += status["maps"]["reruns"]
        counts["recovery", "reduce_reruns"] += status["reduces"]["reruns"]
        counts["recovery", "lost_workers"] += status["workers"]["lost"]
        counts["recovery", "rejected_stale_commits"] += status["rejected_stale_commits"]
    return counts


def print_coverage(counts):
    for group in sorted({group for group, _ in counts}):
        entries = {key[1]: count for key, count in sorted(counts.items()) if key[0] == group}
        print(f"{group} ({sum(entries.values())}):",
              *(f"{name}={count}" for name, count in entries.items()))


def report_history(path):
    """Prints the coverage and the violations of a history file, and returns the exit status."""
    events = read_history(path)
    print_coverage(count_coverage(events))
    violations = find_violations(events)
    for name, message in violations.items():
        print(f"FAILED {name}: {message}")
    print(f"violation_count={len(violations)}")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(report_history(sys.argv[1]))
