"""Runs the shell blocks of "Read the changes" in docs/billing.md on a new dataset, with `bash -e`.

The tag `billed` must not advance unless the consumer got the records. --control creates that tag
first.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

from common import IS_CONTROL, PROGRAM, REPOSITORY, require
from harness import generate_records, run_scenario


def run_recipe(dataset):
    manual = Path(REPOSITORY, "docs", "billing.md").read_text()
    section = re.search(r"## Read the changes\n(.*?)\n## ", manual, re.S)
    require(section, "docs/billing.md lacks the section")
    recipe = "".join(re.findall(r"```sh\n(.*?)```", section[1], re.S))
    dataset.write_file(1, "depot-1.dat.gz", generate_records(1, 2000))
    dataset.run_sync(expected_status=0)
    if IS_CONTROL:
        dataset.run_dataset_command("tag", "billed", "--as-of", "0")
    (dataset.directory / "rangesort").symlink_to(os.path.abspath(shutil.which(PROGRAM)))
    consumer = dataset.directory / "amend-invoices"
    consumer.write_text("#!/bin/sh\ncat >> changes.csv\n")
    consumer.chmod(0o755)
    result = subprocess.run(
        ["bash", "-ec", recipe.replace("/data/sorted", str(dataset.root))], cwd=dataset.directory,
        capture_output=True,
        env={**dataset.environment, "PATH": f"{dataset.directory}:{os.defpath}"})
    changes_path = dataset.directory / "changes.csv"
    insert_count = changes_path.read_text().count(",insert\n") if changes_path.exists() else 0
    return insert_count != 2000, (
        f"recipe exit_status={result.returncode}, insert_count={insert_count} of 2000; "
        f"{result.stderr.decode().strip()[-110:]}")


run_scenario(run_recipe)
