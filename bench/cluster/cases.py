"""The jobs that the cluster benchmark can measure."""

import dataclasses

from workloads import MIB


@dataclasses.dataclass(frozen=True)
class Case:
    distribution: str
    # `seekable` is written by `generate`, and `gzip` and `zstd` by those programs.
    input_compression: str
    output_compression: str
    is_prepared: bool = False
    is_csv: bool = False
    # Times a `dataset sync`, and then the export of that night without one of its files.
    is_dataset: bool = False
    has_earlier_night: bool = False
    workers: int = 8
    memory: int = 256 * MIB
    threads: int | None = None


CASES = {
    "raw": Case("depot-files", "none", "none"),
    "gzip": Case("depot-files", "gzip", "zstd"),
    "second-night": Case("depot-files", "gzip", "zstd", is_dataset=True, has_earlier_night=True),
    "csv": Case("depot-files", "gzip", "zstd", is_csv=True, is_dataset=True),
    "zstd": Case("depot-files", "zstd", "zstd"),
    "seekable": Case("depot-files", "seekable", "zstd"),
    "prepared": Case("hourly-depot-files", "gzip", "zstd", is_prepared=True),
    "counter-ids": Case("counter-ids", "seekable", "zstd", workers=1, memory=12 * 1024 * MIB,
                        threads=4),
}
