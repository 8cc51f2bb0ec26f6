"""For random trees of files, links, markers and earlier outputs, a job has each intended file
exactly once, or is refused. The model is independent of rangesort and predicts which."""

import collections
import dataclasses
import fnmatch
import os
import random

import numpy as np
import pytest

from support.checker import check_no_output, read_manifest
from support.inputs import InputTree
from support.records import read_records, view_as_strings

SEEDS = [int(seed) for seed in os.environ.get("RANGESORT_TREE_SEEDS", "1 2 3").split()]
DIRECTORY_COUNT = 6
JOB_COUNT = 24
REFUSED = "refused"  # Stands for a file that must not be read or skipped silently.


@dataclasses.dataclass
class Node:
    """A directory has `children`. Anything else contributes the records of `sources`."""

    sources: tuple = ()
    children: dict = None


def list_sources(node, excluded_pattern):
    if node.children is None:
        return list(node.sources)
    return [source for name, child in node.children.items()
            if not fnmatch.fnmatch(name, excluded_pattern)
            for source in list_sources(child, excluded_pattern)]


class RandomTree:
    def __init__(self, tree, seed):
        self.tree = tree
        self.random = random.Random(seed)
        self.root = Node(children={})
        self.source_paths = []
        self.outputs = {}
        for index in range(DIRECTORY_COUNT):
            self.add_directory(self.root, "in", f"d{index}", depth=0)
        # A random job that meets a fault often has a second reason to be refused, which hides it.
        self.single_fault_inputs = []
        for index, add in enumerate([self.add_temporary_file, self.add_unfinished_output,
                                     *[self.add_broken_link] * (tree.storage.name == "posix")]):
            node, path = Node(children={}), f"faults/d{index}"
            self.add_file(node, path, "e0")
            add(node, path, "e1")
            self.single_fault_inputs += [path, f"{path}/*", f"faults/d[{index}]"]

    def add_directory(self, parent, parent_path, name, depth):
        path = f"{parent_path}/{name}"
        node = parent.children[name] = Node(children={})
        additions = {self.add_file: 6, self.add_marker: 4, self.add_fault: 1, self.add_output: 2}
        if self.tree.storage.name == "posix":
            additions[self.add_link] = 2
        self.add_file(node, path, "e0")
        for index in range(1, self.random.randint(2, 4)):
            [add] = self.random.choices(list(additions), additions.values())
            add(node, path, f"e{index}")
        if depth < 2 and self.random.random() < 0.4:
            self.add_directory(node, path, "sub", depth + 1)

    def write_source(self, path):
        self.tree.write_files(path, record_count=self.random.randint(1, 3))
        return Node((path,))

    def add_file(self, node, path, name):
        node.children[f"{name}.dat"] = self.write_source(f"{path}/{name}.dat")
        self.source_paths.append(f"{path}/{name}.dat")

    def add_marker(self, _, path, name):
        if self.tree.storage.name == "s3" and self.random.random() < 0.5:
            self.tree.storage.write_file(f"{path}/", b"")
        else:
            self.write_source(self.random.choice(
                [f"{path}/_SUCCESS", f"{path}/.{name}.dat.crc", f"{path}/_temporary/{name}.dat"]))

    def add_fault(self, node, path, name):
        add = self.add_temporary_file if self.random.random() < 0.5 else self.add_unfinished_output
        add(node, path, name)

    def add_temporary_file(self, node, path, name):
        name += self.random.choice([".dat.tmp.17", ".dat~", ".dat.uploading"])
        self.write_source(f"{path}/{name}")
        node.children[name] = Node((REFUSED,))

    def add_unfinished_output(self, node, path, name):
        self.write_source(f"{path}/{name}/_data/0123456789abcdef/part-00000-1.dat")
        node.children[name] = Node((REFUSED,))

    def add_broken_link(self, node, path, name):
        self.tree.create_link(f"{path}/{name}.dat", REFUSED)
        node.children[f"{name}.dat"] = Node((REFUSED,))

    def add_link(self, node, path, name):
        link_path = f"{path}/{name}.dat"
        kind = self.random.choice(["broken", "symbolic", "hard", "external"])
        target = self.random.choice(self.source_paths)
        if kind == "broken":
            return self.add_broken_link(node, path, name)
        if kind == "external":
            [target] = self.write_source(f"external/{len(self.tree.records)}.dat").sources
        self.tree.create_link(link_path, target, os.link if kind == "hard" else os.symlink)
        node.children[f"{name}.dat"] = Node((target,))

    def add_output(self, node, path, name):
        """Sorts a new file, and perhaps an earlier output or a file of the tree."""
        inputs = [f"external/{len(self.tree.records)}.dat"]
        sources = self.write_source(inputs[0]).sources
        if self.outputs and self.random.random() < 0.4:
            inputs.append(self.random.choice(list(self.outputs)))
            sources += self.outputs[inputs[1]]
        elif self.random.random() < 0.6:
            inputs.append(self.random.choice(self.source_paths))
            sources += (inputs[1],)
        self.tree.sort(inputs, f"{path}/{name}", sources)
        self.outputs[f"{path}/{name}"] = sources
        node.children[name] = Node(sources)

    def choose_input(self, excluded_pattern):
        """Returns a URL's path, and the sources that it stands for."""
        name, directory = self.random.choice(list(self.root.children.items()))
        other_name = self.random.choice(list(self.root.children))
        if (form := self.random.randrange(5)) == 0:
            return f"in/{name}/", list_sources(directory, excluded_pattern)
        if form == 1:
            selected = {key: self.root.children[key] for key in (name, other_name)}
            return (f"in/d[{name[1]}{other_name[1]}]",
                    list_sources(Node(children=selected), excluded_pattern))
        if form == 2 and self.outputs:
            path = self.random.choice(list(self.outputs))
            is_excluded = fnmatch.fnmatch(path.rpartition("/")[2], excluded_pattern)
            return path, [] if is_excluded else list(self.outputs[path])
        pattern = self.random.choice(["*", "*.dat", "e[01]*"])
        selected = {key: child for key, child in directory.children.items()
                    if fnmatch.fnmatch(key, pattern)}
        return f"in/{name}/{pattern}", list_sources(Node(children=selected), excluded_pattern)


def sort_rows(records):
    return sorted(view_as_strings(records).tolist())


@pytest.mark.all_storages
@pytest.mark.parametrize("seed", SEEDS)
def test_job_has_each_intended_file_once_or_is_refused(cluster, seed):
    cluster.start(1)
    tree = InputTree(cluster)
    model = RandomTree(tree, seed)
    outcomes = collections.Counter()
    for job_index in range(JOB_COUNT):
        pattern = model.random.choice(["", "", "e2*", "e[123]*"])
        choices = [model.choose_input(pattern) for _ in range(model.random.randint(1, 3))]
        sources = [source for _, input_sources in choices for source in input_sources]
        job = tree.create_job([path for path, _ in choices], f"output-{job_index}",
                              options=["--exclude", pattern] if pattern else [])
        is_valid = (bool(sources) and REFUSED not in sources and len(set(sources)) == len(sources)
                    and len(set(job.inputs)) == len(job.inputs))
        tree.submit(job, expected_status=0 if is_valid else 2)
        outcomes[is_valid] += 1
        if not is_valid:
            check_no_output(job)
            continue
        paths = [f"{job.output}/{entry['path']}" for entry in read_manifest(job)["ranges"]]
        assert sort_rows(read_records(tree.storage, paths)) == sort_rows(
            np.vstack([tree.records[source] for source in sources]))
    for path in model.single_fault_inputs:
        tree.check_refusal([path], "/e1")
    assert outcomes[True] > 0 and outcomes[False] > 0
