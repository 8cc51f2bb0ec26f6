"""Keeps the patches of run.sh, which is too slow for every test run, in step with the source."""

import subprocess

from support.cluster import REPOSITORY


def test_each_patch_applies():
    patch_paths = sorted((REPOSITORY / "tests/planted_bugs").glob("*.patch"))
    assert patch_paths
    subprocess.run(["git", "apply", "--check", *patch_paths], cwd=REPOSITORY, check=True)
