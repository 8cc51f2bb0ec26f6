"""A night's late outputs are found beside a symbolic link to it, and beside the link's target."""

import pytest

from support.inputs import InputTree


@pytest.fixture
def tree(cluster):
    """Has the output sorted/night, and the link current/night to it."""
    cluster.start(1)
    created = InputTree(cluster)
    created.write_files("in/a.dat")
    created.sort(["in"], "sorted/night", ["in/a.dat"])
    (cluster.storage.root / "current").mkdir()
    (cluster.storage.root / "current/night").symlink_to("../sorted/night")
    return created


@pytest.mark.parametrize("late_directory", ["current", "sorted"])
@pytest.mark.parametrize("excluded_path", ["current/night", "current/*t"])
def test_late_file_of_a_linked_night_is_sorted_once(tree, late_directory, excluded_path):
    for index in (1, 2):
        tree.write_files(f"in/{index}.dat")
        for _ in range(2):
            tree.sort(["in"], f"{late_directory}/night-late-{index}", [f"in/{index}.dat"],
                      ["--exclude-sorted", tree.get_url(excluded_path)])


def test_glob_of_links_warns_of_the_late_output_beside_a_target(tree):
    tree.write_files("in/b.dat")
    tree.sort(["in"], "sorted/night-late-1", ["in/b.dat"],
              ["--exclude-sorted", tree.get_url("sorted/night")])
    arguments = ("read", tree.get_url("current/*"))
    assert "lacks the records of its late output" in tree.cluster.run_command(*arguments).stderr
    (tree.storage.root / "current/night-late-1").symlink_to("../sorted/night-late-1")
    assert tree.cluster.run_command(*arguments).stderr == ""
