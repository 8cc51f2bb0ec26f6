"""Runs the C++ storage conformance suite against MinIO."""

import subprocess

import pytest

from support.cluster import BINARY
from support.process import TIMEOUT_SECONDS


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_back_end_conforms(storage):
    result = subprocess.run(
        [BINARY.parent / "src/storage/storage_test", "--gtest_filter=*/s3"], capture_output=True,
        text=True, timeout=TIMEOUT_SECONDS,
        env={**storage.environment, "RANGESORT_TEST_S3_URL": storage.get_url("suite")})
    assert result.returncode == 0, result.stdout + result.stderr
    assert storage.list_files("suite")
    assert storage.list_temporary_entries("suite") == []
