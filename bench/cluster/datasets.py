"""The inputs of the cases, which stay in the store from one invocation to the next."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from cluster.cases import Case
from cluster.host_group import HostGroup
from cluster.services import Services
from cluster.store import Store
from dataset import compress_files
from machine import list_files, run_command

DATASET_PREFIX = "dataset"
EARLIER_NIGHT, NIGHT = "2027-03-01", "2027-03-02"
EARLIER_NIGHT_SIZE_DIVISOR = 20
CSV_KEY = "parcel_id,scan_time:int"
Dataset = dict[str, Any]


def replace_with_csv(directory: Path) -> None:
    for path in list_files(directory):
        with open(path, "rb") as records, open(path.with_suffix(".csv"), "wb") as text:
            subprocess.run(["scans_to_csv"], stdin=records, stdout=text, check=True)
        path.unlink()


class Datasets:
    """Every host calls the same methods. The catalog on host 0 is the valid one."""

    def __init__(self, options: argparse.Namespace, group: HostGroup, store: Store) -> None:
        self._options = options
        self._group = group
        self._store = store
        self._binary = options.build[-1].binary
        self._path = options.directory / "datasets.json"
        self._catalog: dict[str, Dataset] = group.share_first_value(
            json.loads(self._path.read_text()) if self._path.exists() else {})

    def get_dataset(self, case: Case) -> Dataset:
        return self._catalog[self._get_name(case)]

    def create_missing(self, cases: list[Case], print_step: Callable[[str], None]) -> None:
        """If a dataset is missing, first deletes those that `cases` do not use, for disk space."""
        cases_by_name = {self._get_name(case): case for case in cases}
        if cases_by_name.keys() <= self._catalog.keys():
            return
        self._catalog = {name: dataset for name, dataset in self._catalog.items()
                         if name in cases_by_name}
        self._save_catalog()
        self._store.delete_prefix(
            DATASET_PREFIX, {Path(dataset["url"]).name for dataset in self._catalog.values()})
        for name, case in cases_by_name.items():
            if name not in self._catalog:
                self._catalog[name] = self._create_dataset(name, case)
                self._save_catalog()
                print_step(f"dataset={name} is ready: "
                           f"file_count={self._catalog[name]['file_count']}")

    def create_earlier_night(self, case: Case) -> None:
        dataset = self.get_dataset(case)
        if case.has_earlier_night and not dataset.get("has_earlier_night"):
            self._generate_on_workers([
                "--size", self._options.size // EARLIER_NIGHT_SIZE_DIVISOR,
                "--seed", self._options.seed + 1, "--distribution", case.distribution,
                "--output", f"{dataset['url']}/{EARLIER_NIGHT}", "--compression", "zstd"])
            dataset["has_earlier_night"] = True
            self._save_catalog()

    def compare_with_first_job(self, case: Case, job: dict[str, Any]) -> None:
        """The first job fixes the runs' size in the floor, and the first verified job the checksum.

        Datasets that differ only in their compression have the same checksum.
        """
        dataset = self.get_dataset(case)
        dataset.setdefault("shuffle_bytes", job["status"]["shuffle_bytes"])
        if "verification" in job:
            checksum = job["verification"]["checksum"]
            member = "export_checksum" if job["command"] == "dataset export" else "checksum"
            checksums = {other.get(member, checksum) for other in self._catalog.values()
                         if other["records_name"] == dataset["records_name"]}
            if other_checksums := checksums - {checksum}:
                job["error"] = f"checksum={checksum} differs from {other_checksums}"
            else:
                dataset[member] = checksum
        self._save_catalog()

    def _get_records_name(self, case: Case) -> str:
        return f"{case.distribution}-{self._options.size}-{self._options.seed}" + (
            "-csv" if case.is_csv else "")

    def _get_name(self, case: Case) -> str:
        return f"{self._get_records_name(case)}-{case.input_compression}"

    def _save_catalog(self) -> None:
        self._path.write_text(json.dumps(self._catalog))

    def _create_dataset(self, name: str, case: Case) -> Dataset:
        url = self._group.share_first_value(
            self._store.get_url(f"{DATASET_PREFIX}/{name}-{int(time.time())}"))
        arguments = ["--size", self._options.size, "--seed", self._options.seed,
                     "--distribution", case.distribution]
        if case.input_compression in ("gzip", "zstd"):
            summary = self._upload_compressed_shard(f"{url}/{NIGHT}", arguments, case)
        else:
            summary = self._generate_on_workers([
                *arguments, "--output", f"{url}/{NIGHT}",
                "--compression", "zstd" if case.input_compression == "seekable" else "none"])
        summaries = [summary for summary in self._group.gather_values(summary) if summary]
        return {"url": url, "records_name": self._get_records_name(case),
                "key": CSV_KEY if case.is_csv else summaries[0]["key"],
                "record_size": summaries[0]["record_size"],
                **{member: sum(summary[member] for summary in summaries)
                   for member in ("file_count", "record_count")}}

    def _generate_on_workers(self, arguments: list[object]) -> Any:
        """Returns the summary of `generate` on host 0, and None on the others."""
        # With few workers, each writes many files, which evens out their different sizes.
        case = Case("", "", "", workers=len(os.sched_getaffinity(0)) + 1, threads=1)
        with Services(self._options, case, self._group, self._store, self._binary,
                      "generate") as services:
            summary = services.call_client("generate", *arguments) \
                if self._group.index == 0 else None
            self._group.wait_for_all()
        return summary

    def _upload_compressed_shard(self, url: str, arguments: list[object], case: Case) -> Any:
        with tempfile.TemporaryDirectory(dir=self._options.directory) as root:
            raw_directory, directory = Path(root, "raw"), Path(root, "compressed")
            summary = json.loads(run_command([
                self._binary, "generate", "--json", *arguments, "--output", raw_directory,
                "--shard", f"{self._group.index}/{len(self._group.hosts)}"]))
            if case.is_csv:
                replace_with_csv(raw_directory)
            for path in compress_files(case.input_compression, raw_directory, directory):
                self._store.upload_file(path, f"{url}/{path.relative_to(directory)}")
        return summary
