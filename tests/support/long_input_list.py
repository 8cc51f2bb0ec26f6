"""An --input-list that makes a job's log record large."""

from support.records import make_records


def write_list_of_long_paths(cluster, file_count):
    """Writes files of one record with paths of 3 KB, and returns the path of a list of them."""
    directory = cluster.directory.joinpath(*["d" * 200] * 15)
    directory.mkdir(parents=True)
    for index, record in enumerate(make_records(file_count)):
        (directory / f"{index}.dat").write_bytes(record.tobytes())
    list_path = cluster.directory / "list.txt"
    list_path.write_text("".join(f"{path}\n" for path in directory.iterdir()))
    return list_path
