"""Fixtures shared by all tests on real processes."""

import os
import shutil

import pytest

pytest.register_assert_rewrite("support")

from support import scheduling  # noqa: E402
from support.cluster import Cluster  # noqa: E402
from support.datasets import seed_scans  # noqa: E402
from support.storage import MinioServer, PosixStorage, S3Storage  # noqa: E402

LOG_TAIL_LINE_COUNT = 40


def pytest_generate_tests(metafunc):
    if metafunc.definition.get_closest_marker("all_storages"):
        metafunc.parametrize("storage", ["posix", "s3"], indirect=True)


def pytest_configure(config):
    config.pluginmanager.register(scheduling)


def pytest_runtest_setup(item):
    seed_scans(f"{item.path.name}::{item.name}")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    """Adds the end of each process log to the report of a failed test."""
    report = (yield).get_result()
    cluster = getattr(item, "funcargs", {}).get("cluster")
    if call.when == "call" and report.failed and cluster is not None:
        for process in cluster.processes[:12]:
            lines = process.read_log().splitlines()[-LOG_TAIL_LINE_COUNT:]
            report.sections.append((str(process.log_path), "\n".join(lines)))


@pytest.fixture(scope="session")
def minio_server(tmp_path_factory):
    if "RANGESORT_TEST_SKIP_S3" in os.environ:
        pytest.skip("RANGESORT_TEST_SKIP_S3 is set")
    directory = tmp_path_factory.mktemp("minio")
    with MinioServer(directory) as server:
        yield server.start()
    shutil.rmtree(directory)


@pytest.fixture
def storage(request, tmp_path):
    """POSIX storage, or each back end in turn for a test with the `all_storages` marker."""
    if getattr(request, "param", "posix") == "s3":
        backend = S3Storage(request.getfixturevalue("minio_server"))
    else:
        backend = PosixStorage(tmp_path / "storage")
    yield backend
    backend.delete_directory("")


@pytest.fixture
def cluster(storage, tmp_path):
    """A cluster without processes. Only its logs outlive the test."""
    with Cluster(tmp_path / "cluster", storage) as created:
        yield created
    for path in created.directory.iterdir():
        if path.is_dir() and path.name != "logs":
            shutil.rmtree(path)
    created.check_no_crash()


@pytest.fixture
def storage_environment(storage, monkeypatch):
    """Lets the Python reader in the test's own process reach `storage`."""
    for name in ("AWS_PROFILE", "AWS_SESSION_TOKEN"):
        monkeypatch.delenv(name, raising=False)
    for name, value in {**storage.environment, "no_proxy": "127.0.0.1"}.items():
        monkeypatch.setenv(name, value)
