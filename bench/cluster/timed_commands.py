"""The client commands that a case times, and the untimed ones that precede them."""

import dataclasses
from collections.abc import Iterator
from typing import Any

from cluster.cases import Case
from cluster.datasets import EARLIER_NIGHT, NIGHT, Dataset
from cluster.services import Services


@dataclasses.dataclass(frozen=True)
class TimedCommand:
    """`setup_commands` run first. Each command is a name for call_client(), and its arguments."""

    name: str
    arguments: list[object]
    verify_arguments: list[object]
    setup_commands: list[tuple[str, list[object]]] = dataclasses.field(default_factory=list)

    def get_job_status(self, result: dict[str, Any]) -> Any:
        if self.name != "dataset sync":
            return result
        [status] = [job for partition in result["partitions"] for job in partition["jobs"]]
        return status


def list_timed_commands(case: Case, dataset: Dataset, services: Services, timeout: str,
                        build_options: list[str]) -> Iterator[TimedCommand]:
    output_url = f"{services.temporary_url}/output"
    job_options: list[object] = [
        "--output", output_url, "--key", dataset["key"], "--stable", "--timeout", timeout,
        *([] if case.is_csv else ["--record-size", dataset["record_size"]]),
        # 1.0 does not know the option.
        *([] if case.output_compression == "none" else ["--compression", case.output_compression]),
        *build_options]
    if not case.is_dataset:
        yield TimedCommand("submit", ["--input", f"{dataset['url']}/{NIGHT}", *job_options,
                                      "--expect-records", dataset["record_count"]], [output_url])
        return

    sync_options = ["--input", dataset["url"] + "/{partition}", *job_options]
    # The small earlier night gets as many ranges as a full one, since those decide its cost later.
    yield TimedCommand(
        "dataset sync", [*sync_options, "--through", NIGHT], [output_url, "--partition", NIGHT],
        [("dataset sync", [*sync_options, "--through", EARLIER_NIGHT,
                           "--ranges", 2 * services.worker_count])] * case.has_earlier_night)
    export_url = f"{services.temporary_url}/export"
    yield TimedCommand(
        "dataset export",
        [output_url, "--partition", NIGHT, "--output", export_url, "--timeout", timeout],
        [export_url],
        [("dataset withdraw", [output_url, "--file", f"{dataset['url']}/{NIGHT}/events-000003.*"])])
