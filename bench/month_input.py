"""The depot files of a month, the order in which they arrive, and digests of their records."""

import dataclasses
import gzip
import json
import random
import shutil
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from machine import list_files, run_command

KEY = "parcel_id=0:20,scan_time=20:8:int-be"
RECORD_SIZE = 100
NIGHT_COUNT = 31
DOUBLED_NIGHTS = (9, 19, 29)
FRACTIONS_BY_KIND = {"late": 0.08, "resent": 0.05, "corrected": 0.04, "withdrawn": 0.02}
MAX_DELAY_NIGHTS = 7
WORD_FACTORS = np.random.default_rng(0).integers(2**64, size=RECORD_SIZE // 4, dtype=np.uint64) | 1

Digest = tuple[int, int]  # The record count, and a checksum that ignores the order.


@dataclasses.dataclass(frozen=True)
class Change:
    kind: str  # "night", or a key of FRACTIONS_BY_KIND.
    partition: str
    paths: list[str]  # Below the staging directory.


def compute_digest(content: bytes) -> Digest:
    """Shares no code with the program's checksums."""
    words = np.frombuffer(content, np.uint32).reshape(-1, len(WORD_FACTORS))
    hashes = words @ WORD_FACTORS
    hashes ^= hashes >> np.uint64(32)
    return len(hashes), int((hashes * WORD_FACTORS[0]).sum())


def add_digests(left: Digest, right: Digest, sign: int = 1) -> Digest:
    return left[0] + sign * right[0], (left[1] + sign * right[1]) % 2**64


def get_partition(night_index: int) -> str:
    return f"2027-03-{night_index + 1:02}"


def get_correction_path(path: str) -> str:
    return f"{path}.corrected"


def plan_changes(files_per_night: int) -> list[Change]:
    """Each night is followed by the changes that are due until the next one."""
    generator = random.Random(1)
    files = [(night, f"{get_partition(night)}/depot-{index:05}.dat.gz")
             for night in range(NIGHT_COUNT)
             for index in range(files_per_night * (2 if night in DOUBLED_NIGHTS else 1))]
    shuffled = generator.sample(files, len(files))
    timed_changes = []
    for kind, fraction in FRACTIONS_BY_KIND.items():
        for night, path in (shuffled.pop() for _ in range(round(fraction * len(files)))):
            timed_changes.append((night + generator.uniform(0.01, MAX_DELAY_NIGHTS),
                                  Change(kind, get_partition(night), [path])))
    late_paths = {change.paths[0] for _, change in timed_changes if change.kind == "late"}
    for night in range(NIGHT_COUNT):
        paths = [path for other, path in files if other == night and path not in late_paths]
        timed_changes.append((night, Change("night", get_partition(night), paths)))
    return [change for _, change in sorted(timed_changes, key=lambda item: item[0])]


def stage_night(binary: str, directory: Path, night_index: int, night_bytes: int,
                paths: list[str], corrected_paths: set[str]) -> dict[str, Digest]:
    raw_directory = directory / f"raw-{night_index}"
    run_command([binary, "generate", "--output", raw_directory, "--seed", night_index,
                 "--size", night_bytes * (2 if night_index in DOUBLED_NIGHTS else 1)])
    records = np.concatenate([np.fromfile(path, np.uint8) for path in list_files(raw_directory)
                              ]).reshape(-1, RECORD_SIZE)
    shutil.rmtree(raw_directory)
    (directory / get_partition(night_index)).mkdir()
    digests = {}

    def write_file(path: str, content: bytes) -> None:
        (directory / path).write_bytes(gzip.compress(content, 6))
        digests[path] = compute_digest(content)

    for path, part in zip(paths, np.array_split(records, len(paths))):
        write_file(path, part.tobytes())
        if path in corrected_paths:
            part[::100, 28] ^= 1
            write_file(get_correction_path(path), part[:-1].tobytes())
    return digests


def stage_files(binary: str, directory: Path, size_bytes: int, changes: list[Change],
                process_count: int) -> dict[str, Digest]:
    """Returns the digest of each file. A later call for `directory` reuses them."""
    digest_path = directory / "digests.json"
    if not digest_path.exists():
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir(parents=True)
        corrected_paths = {change.paths[0] for change in changes if change.kind == "corrected"}
        paths = sorted({path for change in changes for path in change.paths})
        night_bytes = size_bytes // (NIGHT_COUNT + len(DOUBLED_NIGHTS))
        with ProcessPoolExecutor(process_count) as pool:
            futures = [pool.submit(stage_night, binary, directory, night, night_bytes,
                                   [path for path in paths if path.startswith(partition)],
                                   corrected_paths)
                       for night, partition in enumerate(map(get_partition, range(NIGHT_COUNT)))]
        digest_path.write_text(json.dumps(
            {path: digest for future in futures for path, digest in future.result().items()}))
    return {path: (count, checksum)
            for path, (count, checksum) in json.loads(digest_path.read_text()).items()}
