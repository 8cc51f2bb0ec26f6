"""The programs of earlier releases, which ./test.sh builds from the git history."""

import os
from pathlib import Path

import pytest

CACHE_DIRECTORY = Path.home() / ".cache/rangesort-checks"
RELEASES_DIRECTORY = CACHE_DIRECTORY / "releases"


def get_release_program(version):
    """`version` is one of those in scripts/setup.sh, such as "1.3"."""
    if "RANGESORT_TEST_SKIP_RELEASES" in os.environ:
        pytest.skip("RANGESORT_TEST_SKIP_RELEASES is set")
    path = RELEASES_DIRECTORY / version
    assert path.exists(), f"path={path} does not exist; ./test.sh builds it"
    return path
