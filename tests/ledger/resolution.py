"""The operator's answer to pending files: the advised step whose outcome was intended."""

from typing import Any

from ledger.history import History
from ledger.oracle import EMPTY, RECORD_COUNT, Delivery, File, Intent, Night, Violation, sum_records

# A step may reveal another entry of the same file.
MAX_STEP_COUNT = 3


def resolve_night(history: History, night: Night, uses_options: bool = False) -> None:
    """With `uses_options`, the operator first tries `--changed-files replace` on corrections."""
    ledger = history.ledger
    deliveries = [delivery for delivery in ledger.list_deliveries(night)
                  if delivery.file.night is night]
    required = [delivery.file for delivery in deliveries if not delivery.is_settled]
    for file in ledger.list_files(night):
        if file.intent == Intent.MISTAKE or file not in required:
            follow_advice(history, file, ("keep",))
    if night.is_undelivered:
        night.is_undelivered = False
        history.run_sync("--allow-empty", night=night)
    if night.is_held:
        night.is_held = False
        deliveries[0].expected, deliveries[0].fallback = deliveries[0].file.versions[-1], EMPTY
        history.run_sync("--expect-records", str(RECORD_COUNT), night=night)
    corrected = [delivery for delivery in deliveries if delivery.correction]
    for delivery in corrected:
        delivery.fallback, delivery.expected = delivery.expected, delivery.file.versions[-1]
        delivery.correction = None
    if corrected and uses_options:
        history.run_sync("--changed-files", "replace", *night.options, night=night)
    for delivery in deliveries:
        if delivery.fallback is not None and delivery.expected:
            follow_advice(history, delivery.file,
                          ("replace",) if delivery.fallback else ("add", "replace"))


def find_entry(history: History, file: File, series: str) -> dict[str, Any] | None:
    url = history.workspace.storage.get_url(history.get_path(file))
    partition = history.partitions.get(history.get_name(file.night, series), {})
    return next((entry for entry in partition.get("pending_files", [])
                 if entry["url"] == url), None)


def follow_advice(history: History, file: File, outcomes: tuple[str, ...]) -> None:
    """Runs steps with the first of `outcomes` that is offered, until `file` is not pending."""
    for series in history.series:
        for step_count in range(MAX_STEP_COUNT + 1):
            if not (entry := find_entry(history, file, series)):
                break
            steps = [step for outcome in outcomes for step in entry["steps"]
                     if step["outcome"] == outcome]
            if not steps and outcomes != ("keep",) and entry["reason"] in ("late", "claimed"):
                break
            if not steps or step_count == MAX_STEP_COUNT:
                raise Violation("advice", f"after step_count={step_count}, no step with outcomes="
                                f"{outcomes} ends reason={entry['reason']} of {file.name}")
            run_step(history, file.night, series, steps[0])


def run_step(history: History, night: Night, series: str, step: dict[str, Any]) -> None:
    """Runs the commands as printed. If nothing else is outstanding, they must add and remove the
    numbers of records that the step states."""
    ledger = history.ledger
    is_alone = (not history.rivals and sum(not delivery.is_settled
                                           for delivery in ledger.deliveries.values()) <= 1
                and all(file.is_covered for file in ledger.list_files(night)))
    old_count = sum_records(history.records[series].values()).total()
    history.workspace.transcript.append(
        f"# advice: {history.workspace.shorten_urls(step['effect'])}")
    for command in step["commands"]:
        result = history.run_beside_rivals(lambda: history.workspace.run_shell(command))
        if result.returncode not in (0, 4):
            raise Violation("advice", f"exit_status={result.returncode}: {result.stderr[-300:]}")
    history.check_dataset()
    growth = sum_records(history.records[series].values()).total() - old_count
    counts = step["added_record_count"], step["removed_record_count"]
    if is_alone and None not in counts and growth != counts[0] - counts[1]:
        raise Violation("advice", f"the step states counts={counts}, but growth={growth}")


def withdraw_content(history: History, delivery: Delivery) -> bool:
    """Names each file that has had the readable records, until a withdrawal is accepted."""
    is_undated = history.settings.layout == "undated"
    return any(history.run_command("withdraw", history.root, "--file", history.get_url(file),
                                   *["--partition", history.get_name(file.night)] * is_undated)
               for file in delivery.files if delivery.readable in file.versions)
