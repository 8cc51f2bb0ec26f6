"""One dataset with its ledger. Writes input files, runs commands, and checks after each."""

import json
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from ledger.oracle import (CSV_HEADER, Content, File, Intent, Ledger, Night, Record, Violation,
                           make_content, parse_records, sum_records)
from ledger.settings import LAYOUTS, Settings
from ledger.workspace import Result, Workspace
from support.cluster import BINARY
from support.releases import get_release_program

ROOT_PATH = "out"


class History:
    def __init__(self, workspace: Workspace, settings: Settings) -> None:
        self.workspace, self.layout = workspace, LAYOUTS[settings.layout]
        self.root = workspace.get_url(ROOT_PATH)
        self.series = list(self.layout.outputs)
        self.ledger = Ledger()
        self.input_root = "in"
        self.stray_path: str | None = None  # A link or a backup below `input_root`.
        self.rivals: list[Callable[[], object]] = []  # They run beside each command that writes.
        self.version: int | None = None
        self.partitions: dict[str, dict[str, Any]] = {}  # Of `status`, by name.
        self.records: dict[str, dict[Night, Counter[Record]]] = {}  # By series.
        self.lacking: dict[str, list[Night]] = {}  # By series.
        self.read_cache: dict[tuple[str, str], Counter[Record]] = {}
        self.feed_total: Counter[Record] | None = None  # At the tag `billed`.
        self.may_refuse_feed = False  # Until the tag moves.
        self.write_config(settings)

    def write_config(self, settings: Settings) -> None:
        self.settings = settings
        (self.workspace.directory / "job.toml").write_text(settings.make_config())

    def use_program(self, version: str | None) -> None:
        """`version` is that of an earlier release."""
        self.workspace.program = get_release_program(version) if version else BINARY
        if self.settings.command == "nightly" and version != "1.3":
            self.workspace.restart_cluster()

    def sort_first_nights(self) -> None:
        first_night = self.add_night(0, 2)
        if self.settings.start == "1.3":
            self.use_program("1.3")
            for night in (first_night, self.add_night(10, 1)):
                night.is_adopted = True
                self.workspace.run_command(
                    "sort", "--input", self.get_input_url(night), "--record-size", "40", "--key",
                    "parcel=0:8", "--output", f"{self.root}/{self.get_name(night)}"
                ).check_returncode()
        elif self.settings.start == "2.0":
            self.use_program("2.0")
            self.run_sync()
            # Release 2.0 sorts the later nights of the other layouts wrongly.
            if self.settings.layout not in ("undated", "two-series"):
                self.add_night(10, 1)
                late_file = self.add_file(first_night, "late", Intent.NEW, make_content(20))
                self.ledger.add_delivery(20, late_file)
                self.ledger.deliveries[1].files.append(
                    self.add_file(first_night, "resent", Intent.RESEND, make_content(1)))
                self.run_sync()
        self.use_program(None)
        if self.settings.start == "1.3":
            self.run_command("init", self.root)
        self.run_sync()

    def get_name(self, night: Night, series: str | None = None) -> str:
        return self.layout.format_template(series or self.series[0], night.index)

    def get_input_path(self, night: Night) -> str:
        return f"{self.input_root}/{self.layout.format_template(self.layout.input, night.index)}"

    def get_input_url(self, night: Night) -> str:
        return self.workspace.get_url(self.get_input_path(night))

    def get_path(self, file: File) -> str:
        pattern = self.get_input_path(file.night)
        return pattern.replace("*", file.name) if "*" in pattern else f"{pattern}/{file.name}"

    def get_url(self, file: File) -> str:
        return self.workspace.get_url(self.get_path(file))

    def get_selection(self, series: str | None = None) -> tuple[str, ...]:
        glob = (series or self.series[0]).replace("{partition}", "2027-*")
        return (self.root, "--partition", glob) if len(self.layout.outputs) > 1 else (self.root,)

    def write_file(self, file: File, intent: Intent, content: Content) -> None:
        lines = [CSV_HEADER] * (self.settings.format == "csv")
        lines += [record.encode() for record in sorted(content)]
        self.workspace.upload_file(self.get_path(file), ("\n".join(lines) + "\n").encode())
        file.intent, file.is_covered, file.night.is_undelivered = intent, False, False
        file.versions.append(content)
        revisions = " + ".join(f"{count} of revision {revision}" for revision, count
                               in sorted(Counter(record.revision for record in content).items()))
        self.workspace.transcript.append(f"write {self.get_path(file)}  # {intent.name.lower()}: "
                                         f"delivery {min(content).delivery}, {revisions}")

    def add_file(self, night: Night, stem: str, intent: Intent, content: Content) -> File:
        separator = " " if self.settings.layout == "spaces" else "_"
        extension = "csv" if self.settings.format == "csv" else "dat"
        file = File(night, f"depot{separator}{stem}.{extension}", intent, [])
        self.write_file(file, intent, content)
        return file

    def add_night(self, key: int, file_count: int) -> Night:
        night = self.ledger.nights[key] = Night(len(self.ledger.nights))
        for index, stem in enumerate("abc"[:file_count]):
            file = self.add_file(night, stem, Intent.NEW, make_content(key + index))
            self.ledger.add_delivery(key + index, file)
        return night

    def delete_files(self, files: list[File]) -> None:
        for file in files:
            self.workspace.delete_file(self.get_path(file))
            file.exists = False

    def run_beside_rivals(self, run_command: Callable[[], Result]) -> Result:
        """Repeats a command that its rivals have left with an unknown outcome or a pending file."""
        if self.rivals:
            self.workspace.transcript.append("# concurrently:")
            with ThreadPoolExecutor() as executor:
                futures = [executor.submit(rival) for rival in self.rivals]
                result = run_command()
                for future in futures:
                    future.result()
            self.workspace.transcript.append("# end")
            if result.returncode != 3:
                return result
        return run_command()

    def get_exit_status(self, *arguments: str) -> int:
        result = self.run_beside_rivals(lambda: self.workspace.run_command("dataset", *arguments))
        if self.ledger.is_unattended and result.returncode:
            raise Violation("unattended",
                            f"exit_status={result.returncode}: {result.stderr[-300:]}")
        return result.returncode

    def run_command(self, *arguments: str) -> bool:
        """Runs a `dataset` command, and returns whether it was carried out."""
        return self.get_exit_status(*arguments) in (0, 4)

    def make_sync_arguments(self, series: str, night: Night | None) -> list[str]:
        if self.settings.layout == "undated" or (self.settings.command == "nightly" and not night):
            night = self.ledger.newest_night
            return ["nightly", "--config", "job.toml", "--input", self.get_input_url(night),
                    "--output", f"{self.root}/{self.get_name(night, series)}"]
        return ["sync", "--config", "job.toml", "--input",
                self.workspace.get_url(f"{self.input_root}/{self.layout.input}"), "--output",
                f"{self.root}/{series}".rstrip("/"),
                *(["--key", self.settings.other_key] if series != self.series[0] else []),
                *(["--partition", self.get_name(night, series)] if night else [])]

    def run_sync(self, *options: str, night: Night | None = None) -> int:
        """Syncs `night` or all nights, in each series. Returns the highest exit status."""
        nights = [night] if night else list(self.ledger.nights.values())
        version = self.version
        exit_statuses = {
            series: self.get_exit_status(*self.make_sync_arguments(series, night), *options)
            for series in self.series}
        self.read_status()
        # An unknown outcome, or a refusal that changes nothing, covers no file.
        is_covering = not (3 in exit_statuses.values()
                           or (2 in exit_statuses.values() and version == self.version))
        for file in (file for night in nights for file in self.ledger.list_files(night)):
            file.is_covered |= is_covering
        self.check_dataset(requires_reports=is_covering)
        for series, exit_status in exit_statuses.items():
            for night in self.lacking[series]:
                if night in nights and exit_status == 0:
                    raise Violation("unreported", "sync exits with 0, but "
                                    f"partition={self.get_name(night, series)} is incomplete")
        return max(exit_statuses.values())

    def read_status(self) -> None:
        result = self.workspace.run_query("dataset", "status", self.root, "--json")
        if result.returncode:
            raise Violation("unreadable", f"dataset status: {result.stderr[-300:]}")
        status = json.loads(result.stdout)
        self.version = status["version"]
        self.partitions = {entry["name"]: entry for entry in status["partitions"]}

    def read_records(self, *arguments: str, may_be_empty: bool = False) -> Counter[Record]:
        result = self.workspace.run_query("read", *arguments)
        if result.returncode and not may_be_empty:
            raise Violation("unreadable", f"read {' '.join(arguments)}: {result.stderr[-300:]}")
        return parse_records(result.stdout)

    def read_partition(self, name: str) -> Counter[Record]:
        """Reads again only if the status has changed. The read of the root covers other cases."""
        partition = self.partitions.get(name)
        if not partition or not partition["outputs"] or partition["state"] == "expired":
            return Counter()
        key = (name, repr([partition["checksum"], partition["outputs"]]))
        if key not in self.read_cache:
            self.read_cache[key] = self.read_records(self.root, "--partition", name)
        return self.read_cache[key]

    def check_dataset(self, requires_reports: bool = False) -> None:
        self.read_status()
        unread_deliveries = set()
        for series in self.series:
            self.records[series] = {night: self.read_partition(self.get_name(night, series))
                                    for night in self.ledger.nights.values()}
            self.lacking[series] = self.ledger.check_series(self.records[series])
            unread_deliveries |= {delivery for delivery in self.ledger.deliveries.values()
                                  if delivery.readable != delivery.expected}
            total = sum_records(self.records[series].values())
            records = self.read_records(*self.get_selection(series), may_be_empty=not total)
            if records != total:
                raise Violation("root-differs", f"the root has record_count={records.total()}, "
                                                f"and its nights {total.total()}")
            if requires_reports:
                self.check_reports(series)
        for delivery in set(self.ledger.deliveries.values()) - unread_deliveries:
            delivery.fallback = None

    def check_reports(self, series: str) -> None:
        strict = self.workspace.run_query("read", *self.get_selection(series), "--strict")
        if self.ledger.is_unattended and (strict.returncode or self.lacking[series]):
            raise Violation("unattended", f"a night is incomplete: {strict.stderr[-300:]}")
        for night in self.lacking[series]:
            name = self.get_name(night, series)
            if self.partitions.get(name, {"state": "complete"})["state"] == "complete":
                raise Violation("unreported", f"dataset status does not report partition={name}")
            if strict.returncode == 0 or name not in strict.stderr:
                raise Violation("unreported", f"read --strict does not report partition={name}")
