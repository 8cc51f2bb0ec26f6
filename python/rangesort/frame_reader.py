"""Decompresses the blocks of a compressed range file, each of which is one zstd frame."""

import struct
import threading
from collections.abc import Callable

import numpy as np
import numpy.typing

from rangesort.listed_file import ListedFile

# The seek table of Zstandard's seekable format, without its checksum column.
TABLE_HEADER = struct.Struct("<II")  # Magic number and size of the rest.
TABLE_FOOTER = struct.Struct("<IBI")  # Frame count, descriptor and magic number.
TABLE_ENTRY = np.dtype([("stored_bytes", "<u4"), ("content_bytes", "<u4")])
HEADER_MAGIC = 0x184D2A5E
FOOTER_MAGIC = 0x8F92EAB1
# The library releases the GIL. One thread decompresses about half as fast as a raw file is read.
THREAD_COUNT = 4


class FrameReader:
    """Checks each frame against its own checksum, which does not depend on its position."""

    def __init__(self, file: ListedFile, content_bytes: int, block_bytes: int) -> None:
        self._file = file
        self._content_bytes = content_bytes
        self._block_bytes = block_bytes
        self._frame_offsets: numpy.typing.NDArray[np.int64] | None = None

    def read_range(self, offset_bytes: int, size_bytes: int) -> memoryview:
        """Returns whole blocks from `offset_bytes` of the decompressed file."""
        try:
            import zstandard
        except ImportError as error:
            raise ImportError(f"file={self._file.url} is compressed: reading it needs the "
                              f"zstandard package, as in rangesort[zstd]") from error
        end_bytes = offset_bytes + size_bytes
        all_offsets = self._frame_offsets
        if all_offsets is None:
            all_offsets = self._read_seek_table()
        # A read of a whole output would otherwise keep 30 MB of offsets for each terabyte.
        self._frame_offsets = all_offsets if end_bytes < self._content_bytes else None
        offsets = all_offsets[offset_bytes // self._block_bytes:
                              -(-end_bytes // self._block_bytes) + 1].tolist()
        frames = memoryview(self._file.read_range(offsets[0], offsets[-1] - offsets[0]))
        content = np.empty(size_bytes, np.uint8)

        def decompress_frames(indexes: range) -> None:
            decompressor = zstandard.ZstdDecompressor()
            for index in indexes:
                frame = frames[offsets[index] - offsets[0]:offsets[index + 1] - offsets[0]]
                block = content[index * self._block_bytes:][:self._block_bytes]
                try:
                    # The library allocates the size that the frame's header states.
                    if zstandard.frame_content_size(frame) != len(block):
                        raise zstandard.ZstdError(f"its content size is not {len(block)}")
                    block[:] = np.frombuffer(
                        decompressor.decompress(frame, allow_extra_data=False), np.uint8)
                except zstandard.ZstdError as error:
                    raise self._file.make_error(f"the zstd frame at offset_bytes={offsets[index]} "
                                                f"is corrupt: {error}") from error

        indexes = range(len(offsets) - 1)
        if len(indexes) < 2 * THREAD_COUNT:
            decompress_frames(indexes)
        else:
            _run_in_threads(decompress_frames, indexes)
        return content.data.toreadonly()

    def _read_seek_table(self) -> numpy.typing.NDArray[np.int64]:
        """Returns the start of each frame, and then that of the table."""
        frame_count = -(-self._content_bytes // self._block_bytes)
        table_bytes = TABLE_HEADER.size + frame_count * TABLE_ENTRY.itemsize + TABLE_FOOTER.size
        table_offset = self._file.size_bytes - table_bytes
        if table_offset > 0:
            table = self._file.read_range(table_offset, table_bytes)
            entries = np.frombuffer(table, TABLE_ENTRY, frame_count, TABLE_HEADER.size)
            offsets = np.append(0, np.cumsum(entries["stored_bytes"], dtype=np.int64))
            block_starts = np.arange(0, self._content_bytes, self._block_bytes)
            if (TABLE_HEADER.unpack_from(table) == (HEADER_MAGIC, table_bytes - TABLE_HEADER.size)
                    and TABLE_FOOTER.unpack(table[-TABLE_FOOTER.size:])
                    == (frame_count, 0, FOOTER_MAGIC)
                    and np.array_equal(entries["content_bytes"],
                                       np.diff(block_starts, append=self._content_bytes))
                    and entries["stored_bytes"].all() and offsets[-1] == table_offset):
                return offsets
        raise self._file.make_error(
            f"its zstd seek table is corrupt, or is not that of content_bytes="
            f"{self._content_bytes} in frames of block_bytes={self._block_bytes}")


def _run_in_threads(function: Callable[[range], None], indexes: range) -> None:
    """Calls `function` for THREAD_COUNT parts of `indexes`, and raises the first error.

    The threads end with the call, so that the caller may fork. ThreadPoolExecutor refuses work
    once the main thread has returned.
    """
    errors: list[BaseException] = []

    def run_part(start: int) -> None:
        try:
            function(indexes[start::THREAD_COUNT])
        except BaseException as error:
            errors.append(error)

    threads = []
    for start in range(THREAD_COUNT):
        thread = threading.Thread(target=run_part, args=(start,))
        try:
            thread.start()
            threads.append(thread)
        except RuntimeError:  # Python 3.12 can refuse a new thread then too.
            run_part(start)
    for thread in threads:
        thread.join()
    if errors:
        raise errors[0]
