"""Reads a file that a manifest lists."""

from rangesort.documents import DataLossError
from rangesort.manifest import ChecksumFile, Range
from rangesort.storage import Directory


class ListedFile:
    """A file that a manifest lists. Raises DataLossError if it is absent or has another size."""

    def __init__(self, directory: Directory, entry: Range | ChecksumFile) -> None:
        self._directory = directory
        self._path = entry.path
        self.url = f"{directory.url}/{entry.path}"
        self.size_bytes = entry.size_bytes
        try:
            size_bytes = directory.get_size(entry.path)
        except FileNotFoundError as error:
            raise self.make_error("it is in the manifest but is missing") from error
        if size_bytes != entry.size_bytes:
            raise self.make_error(f"size_bytes={size_bytes} differs from the manifest's "
                                  f"size_bytes={entry.size_bytes}")

    def read_range(self, offset_bytes: int, size_bytes: int) -> bytes:
        try:
            content = self._directory.read_range(self._path, offset_bytes, size_bytes)
        except FileNotFoundError as error:
            raise self.make_error("it was deleted during the read") from error
        if len(content) != size_bytes:
            raise self.make_error("it was truncated during the read")
        return content

    def make_error(self, cause: str) -> DataLossError:
        return DataLossError(f"file={self.url}: {cause}")
