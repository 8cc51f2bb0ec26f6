"""Runs deploy/nightly.sh against a test's cluster."""

import subprocess

from support.cluster import BINARY, REPOSITORY
from support.outputs import get_output_url
from support.process import TIMEOUT_SECONDS

SCRIPT = REPOSITORY / "deploy/nightly.sh"
SYSTEM_PATH = "/usr/sbin:/usr/bin:/sbin:/bin"
SEARCH_PATH = f"{BINARY.parent}:{SYSTEM_PATH}"


def get_nightly_arguments(address, job):
    return [address, job.storage.get_url(job.inputs[0]), get_output_url(job), "--key", job.key,
            "--stable", *map(str, job.options)]


def run_nightly(cluster, job, expected_status=0, **environment):
    result = subprocess.run(
        [SCRIPT, *get_nightly_arguments(cluster.coordinator_addresses[0], job)],
        env={**cluster.environment, "PATH": SEARCH_PATH, **environment},
        capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == expected_status, result.stderr
    return result
