"""Read access to the files of a POSIX directory or an S3 prefix."""

import contextlib
import os
import re
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Protocol

from rangesort.s3_client import create_s3_client

# botocore repeats a failed request, but not the transfer of its body. These wait 6 s in all.
BODY_RETRY_DELAYS_SECONDS = (0, 0.1, 0.4, 1.5, 4)
# The permanent errors other than 403 and 404.
UNSUPPORTED_HTTP_STATUSES = {*range(400, 500), 501} - {403, 404, 408, 429}


class UnsupportedRequestError(OSError):
    """The store refuses a request, and would refuse it again."""


class Directory(Protocol):
    """Paths are relative to the directory. An absent file raises FileNotFoundError."""

    url: str  # Without a trailing slash.
    link_url: str  # As `url`, but without resolving a symbolic link in the last component.

    def get_size(self, path: str) -> int:
        ...

    def read_range(self, path: str, offset_bytes: int, size_bytes: int) -> bytes:
        ...

    def list_directories(self, name_prefix: str) -> list[str]:
        """Returns the sorted names of the subdirectories that start with `name_prefix`."""


class PosixDirectory:
    def __init__(self, url: str) -> None:
        path = Path(url).expanduser()
        self._root = Path(os.path.realpath(path))
        self.url = self.link_url = str(self._root)
        if path.is_symlink():
            self.link_url = os.path.join(os.path.realpath(path.parent), path.name)

    def get_size(self, path: str) -> int:
        return self._locate_file(path).stat().st_size

    def read_range(self, path: str, offset_bytes: int, size_bytes: int) -> bytes:
        with open(self._locate_file(path), "rb") as file:
            file.seek(offset_bytes)
            return file.read(size_bytes)

    def list_directories(self, name_prefix: str) -> list[str]:
        # A broken link may stand for a directory, so its reader has to fail.
        paths = [self._root / name for name in os.listdir(self._root)
                 if name.startswith(name_prefix)]
        return sorted(path.name for path in paths if path.is_dir() or not path.exists())

    def _locate_file(self, path: str) -> Path:
        full_path = self._root / path
        if not full_path.exists():
            # NFS caches the absence of a name until the directory that would hold it is opened.
            for directory in reversed(full_path.parents):
                with contextlib.suppress(OSError):
                    os.close(os.open(directory, os.O_RDONLY | os.O_DIRECTORY))
        return full_path


class S3Directory:
    def __init__(self, bucket_and_prefix: str) -> None:
        self.url = self.link_url = f"s3://{bucket_and_prefix.rstrip('/')}"
        self._bucket, _, self._prefix = f"{bucket_and_prefix.rstrip('/')}/".partition("/")
        with self._translate_errors(""):
            self._client = create_s3_client()

    def get_size(self, path: str) -> int:
        with self._translate_errors(path):
            reply = self._client.head_object(Bucket=self._bucket, Key=self._prefix + path)
        return reply["ContentLength"]

    def read_range(self, path: str, offset_bytes: int, size_bytes: int) -> bytes:
        # The optional dependency `s3`.
        from botocore.exceptions import BotoCoreError
        from urllib3.exceptions import HTTPError

        if size_bytes == 0:
            return b""
        delays_seconds = iter(BODY_RETRY_DELAYS_SECONDS)
        while True:
            with self._translate_errors(path):
                body = self._client.get_object(
                    Bucket=self._bucket, Key=self._prefix + path,
                    Range=f"bytes={offset_bytes}-{offset_bytes + size_bytes - 1}")["Body"]
            try:
                return body.read()
            except (BotoCoreError, HTTPError) as error:
                body.close()
                if (delay_seconds := next(delays_seconds, None)) is None:
                    raise OSError(f"url={self.url}/{path}: the body was cut short in each of "
                                  f"attempt_count={len(BODY_RETRY_DELAYS_SECONDS) + 1}: {error}"
                                  ) from error
                time.sleep(delay_seconds)

    def list_directories(self, name_prefix: str) -> list[str]:
        return sorted(entry["Prefix"][len(self._prefix):-1]
                      for page in self._list_pages(name_prefix, Delimiter="/")
                      for entry in page.get("CommonPrefixes", ()))

    def list_files(self, path_prefix: str) -> list[str]:
        """Returns the paths of the objects, at any depth, that start with `path_prefix`."""
        return [entry["Key"][len(self._prefix):] for page in self._list_pages(path_prefix)
                for entry in page.get("Contents", ())]

    def _list_pages(self, path_prefix: str, **options: str) -> list[dict[str, Any]]:
        from botocore.parsers import ResponseParserError  # The optional dependency `s3`.

        message = f"url={self.url}/{path_prefix}: the reply is not a complete listing"
        try:
            with self._translate_errors(path_prefix):
                pages = list(self._client.get_paginator("list_objects_v2").paginate(
                    Bucket=self._bucket, Prefix=self._prefix + path_prefix, **options))
        except ResponseParserError as error:  # It quotes the body.
            is_html = "<html" in str(error).lower()
            raise (UnsupportedRequestError if is_html else OSError)(message) from None
        # botocore takes any XML document, such as a gateway's XHTML page, for an empty listing.
        if "IsTruncated" not in pages[-1]:
            raise UnsupportedRequestError(message)
        return pages

    @contextlib.contextmanager
    def _translate_errors(self, path: str) -> Iterator[None]:
        # The optional dependency `s3`.
        from botocore.exceptions import BotoCoreError, ClientError, ConfigParseError

        try:
            yield
        except ConfigParseError as error:
            # Its cause quotes a line of the file.
            raise OSError(f"{error}; it must be an INI file without a byte order mark") from None
        except (BotoCoreError, ClientError) as error:
            if "Invalid header value" in str(error):  # That value may be the session token.
                raise OSError(f"url={self.url}/{path}: the credentials contain a control "
                              "character") from None
            http_status = (isinstance(error, ClientError)
                           and error.response["ResponseMetadata"]["HTTPStatusCode"])
            message = f"url={self.url}/{path}: {error}"
            if http_status == 403:
                message += " (an absent key gets this answer too, unless s3:ListBucket covers it)"
            error_type = {403: PermissionError, 404: FileNotFoundError}.get(http_status, OSError)
            if http_status in UNSUPPORTED_HTTP_STATUSES and "RequestTimeout" not in message:
                error_type = UnsupportedRequestError
            raise error_type(message) from error


def open_directory(url: str) -> Directory:
    """Raises ValueError for an empty URL or an unsupported scheme."""
    if not url:
        raise ValueError("url is empty")
    match = re.fullmatch(r"([A-Za-z][A-Za-z0-9+.-]*)://(.*)", url, re.DOTALL)
    if match is None:
        return PosixDirectory(url)
    scheme, path = match[1].lower(), match[2]
    if scheme in ("s3", "s3a"):
        return S3Directory(path)
    if scheme == "file" and path.startswith("/"):
        return PosixDirectory(path)
    raise ValueError(f"url={url} must be a path, file:///PATH or s3://BUCKET/PREFIX")
