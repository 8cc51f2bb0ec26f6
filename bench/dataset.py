"""The input of a benchmark, the directories of one run, and verification of its output."""

import dataclasses
import json
import os
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from machine import build_tool, list_files, run_command
from workloads import TEXT_DISTRIBUTION, Workload


@dataclasses.dataclass(frozen=True)
class Dataset:
    directory: Path
    key: str
    record_size: int
    compressed_directory: Path | None = None

    @property
    def input_directory(self) -> Path:
        return self.compressed_directory or self.directory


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


def compress_files(program: str, raw_directory: Path, directory: Path) -> Iterator[Path]:
    """Yields each file that `gzip` or `zstd` has written to `directory`, at its default level."""
    def compress_file(raw_path: Path) -> Path:
        suffix = {"gzip": ".gz", "zstd": ".zst"}[program]
        path = directory / f"{raw_path.relative_to(raw_directory)}{suffix}"
        path.parent.mkdir(parents=True, exist_ok=True)
        with open(path, "wb") as file:
            subprocess.run([program, "--stdout", raw_path], stdout=file, check=True)
        return path

    raw_paths = sorted(list_files(raw_directory), key=os.path.getsize, reverse=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        for future in as_completed([executor.submit(compress_file, path) for path in raw_paths]):
            yield future.result()


def compress_dataset(dataset: Dataset, compression: str) -> Dataset:
    """Keeps the raw files, for verification."""
    if compression == "none":
        return dataset
    directory = dataset.directory.with_name("compressed")
    if compression == "one-gzip":
        directory.mkdir()
        # Like gzip, pigz writes one member, but on all cores.
        run_command(["bash", "-o", "pipefail", "-c", 'cat "$@" | pigz >"$0"',
                     directory / "events.dat.gz", *sorted(list_files(dataset.directory))])
    else:
        list(compress_files(compression, dataset.directory, directory))
    return dataclasses.replace(dataset, compressed_directory=directory)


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
