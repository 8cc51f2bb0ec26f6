"""A worker of 16 MiB that takes over many stored text runs exceeds `--memory` plus 32 MiB.

A drain uploads the runs of 500 MB of TSV with records of up to 300 KB. Of four new workers, three
are replaced every 0.5 to 3 s for at most 30 s. The control replaces none.
"""
# mark: large

import random
import shutil
import time
from pathlib import Path

from common import IS_CONTROL, SetupError
from workspace import run_check

LIMIT_MIB = 16 + 32
SUBMISSION = ("submit", "--input", "scans", "--output", "sorted", "--key", "parcel,note",
              "--ranges", 500, "--run-storage", "runs")


def write_input(directory, generator):
    directory.mkdir()
    for index in range(20):
        with open(directory / f"{index}.tsv", "w") as file:
            size_bytes = file.write("parcel\tnote\n")
            while size_bytes < 25_000_000:
                note_bytes = generator.randrange(10, 150_000 if generator.random() < 0.02 else 100)
                size_bytes += file.write(
                    f"{generator.getrandbits(40):x}\t{generator.randbytes(note_bytes).hex()}\n")


def read_peak_mib(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) // 1024 for line in lines if line.startswith("VmHWM"))


def check_memory(workspace):
    generator = random.Random(1)
    write_input(workspace.directory / "scans", generator)
    workspace.start_coordinator()
    workspace.start_worker("first", memory="16MiB")
    workspace.run_command(*SUBMISSION, "--prepare")
    workspace.run_command("drain", "first", "--wait")

    survivor = workspace.start_worker("survivor", memory="16MiB")
    submission = workspace.start_process("submit", *SUBMISSION)
    end_time = time.monotonic() + 30
    for generation in range(100):
        names = [f"worker-{generation}-{index}" for index in range(3)]
        workers = [workspace.start_worker(name, memory="16MiB") for name in names]
        time.sleep(generator.uniform(0.5, 3))
        if IS_CONTROL or submission.poll() is not None or time.monotonic() > end_time:
            break
        for name, worker in zip(names, workers):
            worker.kill()
            worker.wait()
            shutil.rmtree(workspace.directory / name, ignore_errors=True)
    if submission.wait(timeout=70) != 0:
        raise SetupError(workspace.read_log("submit")[-400:])
    peak_mib = read_peak_mib(survivor)
    return peak_mib > LIMIT_MIB, f"the surviving worker has peak_mib={peak_mib}, limit {LIMIT_MIB}"


run_check(check_memory)
