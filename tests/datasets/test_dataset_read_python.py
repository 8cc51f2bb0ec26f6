"""SortedOutput keeps the version of a dataset that it has opened."""

import pickle
import warnings

import pytest

import rangesort
from support.datasets import check_sorted_content, make_scans
from support.outputs import publish_records
from test_dataset_read import FIRST, SECOND, History

pytestmark = [pytest.mark.usefixtures("storage_environment"),
              pytest.mark.filterwarnings("error::rangesort.OutputWarning")]


def check_shards(output, parts):
    check_sorted_content(b"".join(output.read_records()), parts)
    output = rangesort.SortedOutput(*output.pinned_urls)
    check_sorted_content(b"".join(record for index in range(3)
                                  for record in output.read_records(shard=(index, 3))), parts)


@pytest.mark.all_storages
def test_reader_keeps_its_version_until_it_is_vacuumed(cluster):
    history = History(cluster)
    root = history.dataset.url
    output = rangesort.SortedOutput(root)
    found_urls = rangesort.find_outputs(history.get_url("2027-*"))
    assert found_urls == rangesort.find_outputs(root) == list(
        map(history.get_url, [FIRST, f"{FIRST}-late-1", SECOND]))
    assert (output.version, len(output.manifests)) == (history.version, 3)

    corrected_parts = history.correct_file()
    earlier_outputs = [output, pickle.loads(pickle.dumps(output)),
                       rangesort.SortedOutput(*output.pinned_urls),
                       rangesort.SortedOutput(*pickle.loads(pickle.dumps(found_urls))),
                       rangesort.SortedOutput(root, as_of=history.version)]
    for earlier_output in earlier_outputs:
        check_shards(earlier_output, history.parts)
    check_shards(rangesort.SortedOutput(root), corrected_parts)
    check_shards(rangesort.SortedOutput(root, partition="*-02"), [history.c])

    history.vacuum_outputs()
    with pytest.raises(rangesort.DataLossError, match="vacuumed"):
        output.read_records()


def test_shard_needs_a_version_that_all_processes_share(cluster):
    history = History(cluster)
    root, glob, version = history.dataset.url, history.get_url("2027-*"), history.version
    for urls in ([root], [glob], [history.get_url(SECOND)], rangesort.find_outputs(glob)):
        output = rangesort.SortedOutput(*urls)
        for read in (output.read_records, output.read_arrays):
            with pytest.raises(ValueError, match="pinned_urls"):
                read(shard=(0, 2))
        assert next(output.read_records(shard=(0, 1)))
        assert next(rangesort.SortedOutput(*urls, as_of=version).read_records(shard=(0, 2)))

    def read_shard(index):
        output = rangesort.SortedOutput(*rangesort.find_outputs(glob, as_of=version))
        return b"".join(output.read_records(shard=(index, 2)))

    first_shard = read_shard(0)
    history.correct_file()
    check_sorted_content(first_shard + read_shard(1), history.parts)


def test_shard_of_standalone_outputs_needs_their_pinned_urls(cluster, storage):
    for index in range(2):
        publish_records(cluster, make_scans(), directory=f"in-{index}", output=f"day-{index}")
    glob = storage.get_url("day-*")
    for urls in ([glob], rangesort.find_outputs(glob)):
        output = rangesort.SortedOutput(*urls)
        with pytest.raises(ValueError, match="pinned_urls"):
            output.read_records(shard=(0, 2))
        assert next(rangesort.SortedOutput(*output.pinned_urls).read_records(shard=(0, 2)))


def test_warnings_and_errors_have_their_documented_types(cluster, storage):
    history = History(cluster)
    root = history.dataset.url
    with pytest.raises(rangesort.OutputWarning, match="late-1 is left out"):
        rangesort.SortedOutput(history.get_url(FIRST))
    with pytest.raises(ValueError, match="version=1000"):
        rangesort.SortedOutput(root, as_of=1000)
    with pytest.raises(FileNotFoundError, match="no partition"):
        rangesort.SortedOutput(root, partition="2028-*")

    history.dataset.delete_output(SECOND)
    with pytest.raises(rangesort.DataLossError, match="was deleted"):
        rangesort.SortedOutput(root)
    history.dataset.run_command("expire", "--partition", SECOND)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        rangesort.SortedOutput(*rangesort.find_outputs(history.get_url("2027-*")))
    found_message, opened_message = (str(item.message) for item in caught)
    assert "has expired" in found_message and f"partition={SECOND}" in opened_message
    with pytest.raises(FileNotFoundError):
        rangesort.find_outputs(f"{root}-absent")

    storage.write_file(f"sorted/_dataset/log/{history.dataset.get_version() + 1:020}.json",
                       b'{"format_version": 99}')
    with pytest.raises(NotImplementedError, match="format_version=99"):
        rangesort.SortedOutput(root)
