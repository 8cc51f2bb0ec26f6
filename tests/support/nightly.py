"""Runs deploy/nightly.sh against a test's cluster."""

import subprocess

from support.cluster import BINARY, REPOSITORY
from support.outputs import get_output_url
from support.process import TIMEOUT_SECONDS, Process

SCRIPT = REPOSITORY / "deploy/nightly.sh"
SYSTEM_PATH = "/usr/sbin:/usr/bin:/sbin:/bin"
SEARCH_PATH = f"{BINARY.parent}:{SYSTEM_PATH}"


def get_nightly_arguments(address, job):
    return [address, job.storage.get_url(job.inputs[0]), get_output_url(job), "--key", job.key,
            "--stable", *map(str, job.options)]


def run_nightly(cluster, job, expected_status=0, **environment):
    """`expected_status` is an exit status, or a tuple of those that are right."""
    result = subprocess.run(
        [SCRIPT, *get_nightly_arguments(cluster.coordinator_addresses[0], job)],
        env={**cluster.environment, "PATH": SEARCH_PATH, **environment},
        capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    statuses = expected_status if isinstance(expected_status, tuple) else (expected_status,)
    assert result.returncode in statuses, f"exit_status={result.returncode}: {result.stderr}"
    assert f"{SCRIPT}: line " not in result.stderr, "the shell reports an error"
    return result


def start_nightly(cluster, job, log_name="nightly", faults="", **environment):
    nightly = Process([SCRIPT, *get_nightly_arguments(cluster.coordinator_addresses[0], job)],
                      cluster.directory / f"logs/{log_name}.log",
                      {**cluster.environment, "PATH": SEARCH_PATH, **environment})
    cluster.callback(nightly.kill)
    return nightly.start(faults)
