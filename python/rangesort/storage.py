"""Read access to the files of a POSIX directory or an S3 prefix."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol

from rangesort.s3_client import create_s3_client


class Directory(Protocol):
    """Paths are relative to the directory. An absent file raises FileNotFoundError."""

    def get_size(self, path: str) -> int:
        ...

    def read_range(self, path: str, offset_bytes: int, size_bytes: int) -> bytes:
        ...


class PosixDirectory:
    def __init__(self, url: str) -> None:
        self._root = Path(url).expanduser().absolute()

    def get_size(self, path: str) -> int:
        return (self._root / path).stat().st_size

    def read_range(self, path: str, offset_bytes: int, size_bytes: int) -> bytes:
        with open(self._root / path, "rb") as file:
            file.seek(offset_bytes)
            return file.read(size_bytes)


class S3Directory:
    def __init__(self, url: str) -> None:
        self._bucket, _, self._prefix = f"{url.removeprefix('s3://').rstrip('/')}/".partition("/")
        self._client = create_s3_client()

    def get_size(self, path: str) -> int:
        with self._translate_errors(path):
            reply = self._client.head_object(Bucket=self._bucket, Key=self._prefix + path)
        return reply["ContentLength"]

    def read_range(self, path: str, offset_bytes: int, size_bytes: int) -> bytes:
        if size_bytes == 0:
            return b""
        with self._translate_errors(path):
            reply = self._client.get_object(
                Bucket=self._bucket, Key=self._prefix + path,
                Range=f"bytes={offset_bytes}-{offset_bytes + size_bytes - 1}")
        return reply["Body"].read()

    @contextlib.contextmanager
    def _translate_errors(self, path: str) -> Iterator[None]:
        try:
            yield
        except self._client.exceptions.ClientError as error:
            is_absent = error.response["ResponseMetadata"]["HTTPStatusCode"] == 404
            error_type = FileNotFoundError if is_absent else OSError
            raise error_type(f"url=s3://{self._bucket}/{self._prefix}{path}: {error}") from error


def open_directory(url: str) -> Directory:
    if url.startswith("s3://"):
        return S3Directory(url)
    return PosixDirectory(url)
