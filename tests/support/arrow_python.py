"""Runs code in the Python environment that has pyarrow, which Debian does not package."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from support.cluster import REPOSITORY
from support.process import TIMEOUT_SECONDS


def run_arrow_code(cluster, code, expression):
    """Runs `code` in the cluster's directory. Returns the value of `expression`, through JSON, or
    the exception that ended the process as text."""
    if "RANGESORT_TEST_SKIP_ARROW" in os.environ:
        pytest.skip("RANGESORT_TEST_SKIP_ARROW is set")
    prefix = Path(os.environ.get("RANGESORT_TEST_ARROW_PREFIX", REPOSITORY / "build-tools/arrow"))
    assert prefix.exists(), f"prefix={prefix} does not exist; ./test.sh installs it"
    result = subprocess.run(
        [prefix / "bin/python", "-c",
         f"{code}\nimport json\nprint(json.dumps({expression}, default=bytes.hex))"],
        cwd=cluster.directory, capture_output=True, text=True, timeout=TIMEOUT_SECONDS,
        env={**cluster.environment, "PYTHONPATH": str(REPOSITORY / "python"),
             "PATH": f"{prefix}/bin:{os.environ['PATH']}", "no_proxy": "127.0.0.1",
             "SPARK_LOCAL_IP": "127.0.0.1",
             "PYSPARK_SUBMIT_ARGS": "--master local[2] -c spark.ui.enabled=false pyspark-shell"})
    return json.loads(result.stdout) if result.returncode == 0 else result.stderr
