"""Files that have only some records of a source."""

import numpy as np
import pytest

from support.datasets import Dataset
from support.records import make_records


@pytest.mark.parametrize(("start", "other_start", "is_pending"), [
    (1000, 1000, True), (2000, 0, True), (0, 2000, True), (0, 0, False), (2000, 2000, False)])
def test_shared_block_is_pending_unless_both_files_start_or_end_with_it(cluster, start, other_start,
                                                                        is_pending):
    dataset = Dataset(cluster)
    original = dataset.deliver_file("night/a.dat", make_records(3000))
    dataset.run_sync()
    other = make_records(3000, seed=3)
    other[other_start:other_start + 1000] = original[start:start + 1000]
    dataset.deliver_file("night/b.dat", other)
    dataset.run_sync(expected_status=4 if is_pending else 0)
    assert dataset.list_pending_urls() == [dataset.get_file_url("night/b.dat")][:is_pending]


def test_corrected_copies_in_tenfold_files_are_pending(cluster):
    dataset = Dataset(cluster)
    originals = [dataset.deliver_file(f"night/a{index}.dat", make_records(300, seed=4 * index))
                 for index in range(30)]
    dataset.run_sync()
    for index, original in enumerate(originals):
        corrected = original.copy()
        corrected[::4, -1] ^= 1
        dataset.deliver_file(f"night/b{index}.dat",
                             np.vstack([corrected, make_records(2700, seed=4 * index + 2)]))
    dataset.run_sync(expected_status=4)
    assert len(dataset.list_pending_urls()) == len(originals)
