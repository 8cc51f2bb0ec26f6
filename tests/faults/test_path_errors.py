"""An I/O error on one path never selects another input."""

import pytest

from support.inputs import InputTree


def inject_error(cluster, path, system_call, occurrence):
    """Applies to the commands that `cluster` runs from now on. Returns the path of their trace."""
    trace_path = cluster.directory / "trace"
    cluster.prefix = ("strace", "--follow-forks", "-o", trace_path, "--trace-path", path,
                      f"--trace={system_call}",
                      f"--inject={system_call}:error=ESTALE:when={occurrence}")
    return trace_path


@pytest.mark.parametrize("occurrence", [1, 2])
def test_failed_readlink_does_not_disable_an_exclusion(cluster, storage, occurrence):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("scans/a.dat", "scans/test.dat")
    (storage.root / "today").symlink_to("scans")
    options = ["--exclude", tree.get_url("scans/test.dat")]
    trace_path = inject_error(cluster, storage.root / "today", "readlink", occurrence)
    result = tree.submit(tree.create_job(["today"], options=options), expected_status=None)
    assert "INJECTED" in trace_path.read_text()
    assert result.returncode == 3 and "ESTALE" in result.stderr
    cluster.prefix = ()
    tree.sort(["today"], "output", ["scans/a.dat"], options)


def test_merge_is_refused_if_the_staging_directory_of_a_night_is_unreadable(cluster, storage):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("01/a.dat", "02/a.dat")
    tree.sort(["01"], "sorted/01", ["01/a.dat"])
    tree.submit(tree.create_job(["02"], "sorted/02", options=["--prepare"]), expected_status=0)
    [staging_path] = (storage.root / "sorted").glob(".02.*")
    trace_path = inject_error(cluster, staging_path, "statx", "1+")
    result = cluster.run_command("sort", *tree.create_job(["sorted/0*"], "month").get_options(),
                                 "--dry-run", expected_status=None)
    assert "INJECTED" in trace_path.read_text()
    assert result.returncode == 2 and staging_path.name in result.stderr
