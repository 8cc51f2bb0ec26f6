"""The input of a benchmark, the directories of one run, and verification of its output."""

import dataclasses
import json
from pathlib import Path

from machine import build_tool, run_command
from workloads import TEXT_DISTRIBUTION, Workload


@dataclasses.dataclass(frozen=True)
class Dataset:
    directory: Path
    key: str
    record_size: int


@dataclasses.dataclass(frozen=True)
class Run:
    workload: Workload
    dataset: Dataset
    directory: Path

    @property
    def output_directory(self) -> Path:
        return self.directory / "output"

    @property
    def scratch_directory(self) -> Path:
        return self.directory / "scratch"


def generate_dataset(workload: Workload, directory: Path, binary: Path) -> Dataset:
    if workload.distribution == TEXT_DISTRIBUTION:
        run_command([build_tool("generate_text"), directory, workload.size, workload.seed])
        return Dataset(directory, "0:10", 100)
    summary = json.loads(run_command([
        binary, "generate", "--json", "--output", directory, "--size", workload.size,
        "--distribution", workload.distribution, "--seed", workload.seed]))
    return Dataset(directory, summary["key"], summary["record_size"])


def list_key_bytes(key: str) -> list[str]:
    """Returns OFFSET:MASK for each byte of the normalized key."""
    key_bytes = []
    for field in key.split(","):
        start, length, *modifiers = field.rpartition("=")[2].split(":")
        offsets = list(range(int(start), int(start) + int(length)))
        if {"uint-le", "int-le"} & set(modifiers):
            offsets.reverse()
        masks = [0xFF if "desc" in modifiers else 0] * len(offsets)
        if {"int-be", "int-le"} & set(modifiers):
            masks[0] ^= 0x80
        key_bytes += [f"{offset}:{mask}" for offset, mask in zip(offsets, masks)]
    return key_bytes


def verify_output(run: Run, is_stable: bool) -> None:
    run_command([build_tool("verify_sorted"), run.dataset.directory, run.output_directory,
                 run.dataset.record_size, "stable" if is_stable else "unstable",
                 *list_key_bytes(run.dataset.key)])
