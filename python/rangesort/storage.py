"""Read access to the files of a POSIX directory or an S3 prefix."""

import contextlib
import contextvars
import dataclasses
import os
import re
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Protocol, TypeVar

from rangesort.s3_client import create_s3_client, load_static_credentials

# As in the program. Within each attempt, botocore repeats some failures itself.
RETRY_PERIOD_SECONDS = 30
MAX_RETRY_DELAY_SECONDS = 2
# The permanent errors other than 403 and 404.
UNSUPPORTED_HTTP_STATUSES = {*range(300, 500), 501, 507} - {403, 404, 408, 429}

Result = TypeVar("Result")
# An endpoint that has never replied is probably mistyped, and gets only botocore's retries.
_replying_endpoint_urls: set[str] = set()


class TransientError(OSError):
    """A request has failed, and may succeed if it is repeated."""


class Gateway404Error(TransientError):
    """A 404 without an S3 error code or request id, as from a gateway without a backend."""


class UnsupportedRequestError(OSError):
    """The store refuses a request, and would refuse it again."""


@dataclasses.dataclass
class _S3Connection:
    client: Any = None  # Created by the first directory, and replaced if the keys are rotated.


_shared_connection = contextvars.ContextVar[_S3Connection]("shared_connection")


@contextlib.contextmanager
def share_s3_client() -> Iterator[None]:
    """The directories that this block opens use one client, which takes about 10 MiB. Another
    block reads the settings again, and inherits no socket from before a fork."""
    token = _shared_connection.set(_S3Connection())
    try:
        yield
    finally:
        _shared_connection.reset(token)


class Directory(Protocol):
    """Paths are relative to the directory. An absent file raises FileNotFoundError."""

    url: str  # Without a trailing slash.
    link_urls: list[str]  # The chain of symbolic links from the last component to `url`.

    def get_size(self, path: str) -> int:
        ...

    def read_range(self, path: str, offset_bytes: int, size_bytes: int) -> bytes:
        ...

    def list_directories(self, name_prefix: str, is_selected: Callable[[str], object],
                         is_optional: bool = False) -> list[str]:
        """Returns the sorted names of the selected subdirectories that start with `name_prefix`,
        and accesses no other entry. With `is_optional`, a gateway's 404 raises
        UnsupportedRequestError instead of being retried."""


class PosixDirectory:
    def __init__(self, url: str) -> None:
        path = Path(url).expanduser()
        self._root = Path(os.path.realpath(path))
        self.url = str(self._root)
        self.link_urls: list[str] = []
        while path.is_symlink():
            path = Path(os.path.realpath(path.parent), path.name)
            if str(path) in self.link_urls:  # A loop.
                break
            self.link_urls.append(str(path))
            path = path.parent / os.readlink(path)

    def get_size(self, path: str) -> int:
        return self._locate_file(path).stat().st_size

    def read_range(self, path: str, offset_bytes: int, size_bytes: int) -> bytes:
        with open(self._locate_file(path), "rb") as file:
            file.seek(offset_bytes)
            return file.read(size_bytes)

    def list_directories(self, name_prefix: str, is_selected: Callable[[str], object],
                         is_optional: bool = False) -> list[str]:
        # A broken link may stand for a directory, so its reader has to fail.
        paths = [self._root / name for name in os.listdir(self._root)
                 if name.startswith(name_prefix) and is_selected(name)]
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
        self.url = f"s3://{bucket_and_prefix.rstrip('/')}"
        self.link_urls: list[str] = []
        self._bucket, _, self._prefix = f"{bucket_and_prefix.rstrip('/')}/".partition("/")
        self._connection = _shared_connection.get(_S3Connection())
        with self._translate_errors(""):
            self._connection.client = self._connection.client or create_s3_client()

    def get_size(self, path: str) -> int:
        def request_size(client: Any) -> int:
            key = {"Bucket": self._bucket, "Key": self._prefix + path}
            try:
                with self._translate_errors(path):
                    reply = client.head_object(**key)
            except Gateway404Error:
                # The reply to a HEAD has no error code, and some stores send no request id.
                with contextlib.suppress(UnsupportedRequestError), self._translate_errors(path):
                    client.get_object(**key, Range="bytes=0-0")["Body"].close()
                raise
            self._check_object_reply(path, reply)
            if "ContentLength" not in reply:
                raise TransientError(f"url={self.url}/{path}: the reply has no Content-Length")
            return reply["ContentLength"]

        return self._retry_request(path, request_size)

    def read_range(self, path: str, offset_bytes: int, size_bytes: int) -> bytes:
        # The optional dependency `s3`.
        from botocore.exceptions import BotoCoreError
        from urllib3.exceptions import HTTPError

        def request_range(client: Any) -> bytes:
            reply = client.get_object(Bucket=self._bucket, Key=self._prefix + path,
                                      Range=f"bytes={offset_bytes}-{offset_bytes + size_bytes - 1}")
            _replying_endpoint_urls.add(client.meta.endpoint_url)
            message = f"url={self.url}/{path}: the body was cut short"
            try:
                content = reply["Body"].read()
            except (BotoCoreError, HTTPError) as error:
                reply["Body"].close()
                raise TransientError(f"{message}: {error}") from error
            self._check_object_reply(path, reply)
            # The range is shorter than requested if the object is.
            bounds = re.match(r"bytes (\d+)-(\d+)/", reply.get("ContentRange", ""))
            expected_bytes = int(bounds[2]) - int(bounds[1]) + 1 if bounds else size_bytes
            if "ContentLength" not in reply and len(content) < expected_bytes:
                raise TransientError(f"{message}: size_bytes={len(content)} of {expected_bytes}")
            return content

        return self._retry_request(path, request_range) if size_bytes > 0 else b""

    def list_directories(self, name_prefix: str, is_selected: Callable[[str], object],
                         is_optional: bool = False) -> list[str]:
        names = (entry["Prefix"][len(self._prefix):-1]
                 for page in self._list_pages(name_prefix, is_optional, Delimiter="/")
                 for entry in page.get("CommonPrefixes", ()))
        return sorted(filter(is_selected, names))

    def list_files(self, path_prefix: str) -> list[str]:
        """Returns the paths of the objects, at any depth, that start with `path_prefix`. Empty
        directory markers are no files."""
        return [entry["Key"][len(self._prefix):] for page in self._list_pages(path_prefix)
                for entry in page.get("Contents", ())
                if entry["Size"] > 0 or not entry["Key"].endswith("/")]

    def _check_object_reply(self, path: str, reply: dict[str, Any]) -> None:
        """Raises TransientError for a gateway's own page."""
        _replying_endpoint_urls.add(self._connection.client.meta.endpoint_url)
        if ("x-amz-request-id" not in reply["ResponseMetadata"]["HTTPHeaders"]
                and ("ETag" not in reply or reply.get("ContentType", "").startswith("text/html"))):
            raise TransientError(f"url={self.url}/{path}: the reply has no request id, and HTML "
                                 "or no ETag, as from a gateway")

    def _list_pages(self, path_prefix: str, is_optional: bool = False,
                    **options: str) -> list[dict[str, Any]]:
        from botocore.parsers import ResponseParserError  # The optional dependency `s3`.

        message = f"url={self.url}/{path_prefix}: the reply is not a complete listing"
        page_error = UnsupportedRequestError if is_optional else TransientError

        def request_pages(client: Any) -> list[dict[str, Any]]:
            try:
                with self._translate_errors(path_prefix):
                    pages = list(client.get_paginator("list_objects_v2").paginate(
                        Bucket=self._bucket, Prefix=self._prefix + path_prefix, **options))
            except ResponseParserError as error:  # It quotes the body.
                _replying_endpoint_urls.add(client.meta.endpoint_url)
                raise (page_error if "<html" in str(error).lower() else TransientError)(
                    message) from None
            except Gateway404Error as error:
                if is_optional:
                    raise UnsupportedRequestError(message) from error
                raise
            _replying_endpoint_urls.add(client.meta.endpoint_url)
            # botocore takes any XML document, such as a gateway's XHTML page, for an empty listing.
            if "IsTruncated" not in pages[-1]:
                raise page_error(message)
            if pages[-1]["IsTruncated"]:
                raise UnsupportedRequestError(f"{message}: it has no continuation token")
            return pages

        return self._retry_request(path_prefix, request_pages)

    def _retry_request(self, path: str, send_request: Callable[[Any], Result]) -> Result:
        """Calls `send_request` with the client until it succeeds or fails permanently."""
        deadline = None
        delay_seconds = 0.02
        may_reload_keys = True
        while True:
            client, keys = self._connection.client, None
            try:
                with self._translate_errors(path):
                    keys = load_static_credentials(client)
                    result = send_request(client)
                _replying_endpoint_urls.add(client.meta.endpoint_url)
                return result
            except (PermissionError, UnsupportedRequestError):  # An expired token may give 400.
                if not (may_reload_keys and keys and self._try_reload_keys(keys)):
                    raise
                may_reload_keys = False
            except TransientError as error:
                if _get_http_status(error.__cause__):
                    _replying_endpoint_urls.add(client.meta.endpoint_url)
                deadline = deadline or time.monotonic() + RETRY_PERIOD_SECONDS
                if (client.meta.endpoint_url not in _replying_endpoint_urls
                        or time.monotonic() >= deadline):
                    raise
                time.sleep(delay_seconds)
                delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)

    def _try_reload_keys(self, refused_keys: tuple[str, ...]) -> bool:
        """Returns whether the source now has other keys. botocore reads them once for a client."""
        with contextlib.suppress(OSError, ValueError), self._translate_errors(""):
            client = create_s3_client()
            if (client.meta.endpoint_url == self._connection.client.meta.endpoint_url
                    and load_static_credentials(client) != refused_keys):
                self._connection.client = client
                return True
        return False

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
            message = f"url={self.url}/{path}: {error}"
            if _get_http_status(error) == 403:
                message += " (an absent key gets this answer too, unless s3:ListBucket covers it)"
            raise _select_error_type(error)(message) from error


def _get_http_status(error: BaseException | None) -> int | None:
    response = getattr(error, "response", None) or {}
    return response.get("ResponseMetadata", {}).get("HTTPStatusCode")


def _select_error_type(error: Any) -> type[OSError]:
    """Returns the exception that stands for an exception of botocore."""
    from botocore import exceptions  # The optional dependency `s3`.

    if not isinstance(error, exceptions.ClientError):
        is_transient = isinstance(error, (exceptions.ConnectionError, exceptions.HTTPClientError,
                                          exceptions.IncompleteReadError))
        # botocore has one type for an invalid certificate and an interrupted handshake.
        is_permanent = isinstance(error, exceptions.SSLError) and "EOF" not in str(error)
        return TransientError if is_transient and not is_permanent else OSError
    http_status, code = _get_http_status(error), error.response.get("Error", {}).get("Code")
    if http_status == 403:
        return PermissionError
    if http_status == 404:
        # Without a body, botocore makes the status the code.
        is_from_store = (code not in (None, "", "404")
                         or "x-amz-request-id" in error.response["ResponseMetadata"]["HTTPHeaders"])
        return FileNotFoundError if is_from_store else Gateway404Error
    if http_status in UNSUPPORTED_HTTP_STATUSES and code != "RequestTimeout":
        return UnsupportedRequestError
    return TransientError if (http_status or 0) >= 400 else OSError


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
