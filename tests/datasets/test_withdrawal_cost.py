"""The CPU time of a withdrawal, in proportion to that of another command."""

import resource
from pathlib import Path

from support.datasets import Dataset, make_scans
from support.records import RECORD_SIZE


def test_repeated_withdrawal_of_many_files_costs_a_few_reads_of_the_log(cluster):
    """Both commands are linear in the files. A quadratic withdrawal costs about 30 reads."""
    def measure_cpu_time(*arguments):
        start_time = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
        dataset.run_command(*arguments, timeout_seconds=600)
        return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_time

    dataset = Dataset(cluster)
    dataset.deliver_file("night/kept.dat")
    directory = Path(dataset.get_file_url("night"))
    for index, record in enumerate(make_scans(50_000)):
        (directory / f"f{index}.dat").write_bytes(record.tobytes())
    dataset.run_sync(timeout_seconds=600)
    withdrawal = ("withdraw", "--file", directory / "f*")
    measure_cpu_time(*withdrawal)
    assert len(dataset.run_read().stdout) == 500 * RECORD_SIZE
    ratios = (measure_cpu_time(*withdrawal) / measure_cpu_time("status") for _ in range(3))
    assert any(ratio < 12 for ratio in ratios)
