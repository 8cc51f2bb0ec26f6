"""Runs each script */bug_NUMBER_*.py, in private network, mount and PID namespaces.

A script must show its bug while the bug's entry in journal/ says `State: open`, and must pass once
it says `State: fixed`. These lines in a script change how it runs:

    # variant: OPTIONS    It runs once more, with OPTIONS.
    # mark: large         It takes minutes or gigabytes, or its verdict depends on timing.
    # state: fixed        It must pass, although other parts of its bug are open.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from support.cluster import BINARY, REPOSITORY
from support.known_bug import expect_bug, mark_known_bug
from support.releases import CACHE_DIRECTORY, RELEASES_DIRECTORY, get_release_program

DIRECTORY = Path(__file__).resolve().parent
SCRIPTS = sorted(DIRECTORY.glob("*/bug_*.py"))
TOOLS_DIRECTORY = CACHE_DIRECTORY / "reproduction-tools/bin"
SCRIPT_TIMEOUT_SECONDS = 1200
# The shell is the namespace's first process. It reaps orphans, and its exit kills all others. The
# only network interface is the loopback device.
NAMESPACE_PREFIX = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child",
                    "--mount-proc", "env", "--default-signal", "sh", "-c",
                    'ip link set lo up && "$@"; exit $?', "sh"]


def list_directives(script, name):
    return re.findall(rf"^# {name}: (.*)$", script.read_text(), re.MULTILINE)


def list_cases():
    for script in SCRIPTS:
        marks = [getattr(pytest.mark, name) for name in list_directives(script, "mark")]
        if list_directives(script, "state") != ["fixed"]:
            marks.append(mark_known_bug(int(script.name.split("_")[1])))
        for options in ["", *list_directives(script, "variant")]:
            yield pytest.param(script, options.split(), marks=marks,
                               id=script.stem + options.replace(" ", ""))


def choose_interpreter(source):
    """Skips the test if this machine lacks something that the script `source` needs."""
    if subprocess.run([*NAMESPACE_PREFIX, "true"], capture_output=True).returncode != 0:
        assert "CI" not in os.environ, "CI needs the privilege to create namespaces"
        pytest.skip("the namespaces need root")
    for version in re.findall(r'get_release\("(.*?)"\)', source):
        get_release_program(version)
    if "RANGESORT_TEST_SKIP_S3" in os.environ and re.search(r"(?i)minio|start_store|s3://", source):
        pytest.skip("RANGESORT_TEST_SKIP_S3 is set")
    if not re.search(r'import (pyarrow|duckdb)|read_batches|open_table|"mc"', source):
        return sys.executable
    if "RANGESORT_TEST_SKIP_ARROW" in os.environ:
        pytest.skip("RANGESORT_TEST_SKIP_ARROW is set")
    assert TOOLS_DIRECTORY.exists(), f"{TOOLS_DIRECTORY} does not exist; ./test.sh installs it"
    return TOOLS_DIRECTORY / "python"


def run_script(script, options):
    """Returns whether the bug shows, and the output. Fails if the script has no verdict."""
    interpreter = choose_interpreter(script.read_text())
    # Some scripts run the program as other users, who can reach neither tmp_path nor the checkout.
    with tempfile.TemporaryDirectory(prefix="rangesort-") as name:
        directory = Path(name).resolve()
        directory.chmod(0o755)
        program = shutil.copy(BINARY, directory / "rangesort")
        os.chmod(program, 0o755)
        result = subprocess.run(
            [*NAMESPACE_PREFIX, interpreter, script, *options], cwd=directory, umask=0o022,
            stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace",
            timeout=SCRIPT_TIMEOUT_SECONDS,
            env={"PATH": f"{directory}:{os.environ['PATH']}:{TOOLS_DIRECTORY}", "LANG": "C.UTF-8",
                 "HOME": directory, "TMPDIR": directory, "AWS_EC2_METADATA_DISABLED": "true",
                 "PYTHONPATH": f"{DIRECTORY}:{REPOSITORY}/python", "PYTHONDONTWRITEBYTECODE": "1",
                 "RANGESORT_BINARY": program, "RANGESORT_TEST_RELEASES": RELEASES_DIRECTORY})
    output = result.stderr[-4000:] + result.stdout[-4000:]
    print(output)
    verdict = result.stdout.rstrip("\n").rpartition("\n")[2].partition(":")[0]
    assert (result.returncode, verdict) in [(0, "OK"), (1, "BUG")], f"no verdict: {output}"
    return verdict == "BUG", output


@pytest.mark.parametrize(("script", "options"), list_cases())
def test_script(script, options):
    has_bug, output = run_script(script, options)
    with expect_bug():
        assert not has_bug, output


@pytest.mark.control
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_script_passes_without_its_trigger(script):
    has_bug, output = run_script(script, ["--control"])
    assert not has_bug, output
