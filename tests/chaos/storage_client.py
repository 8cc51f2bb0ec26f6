"""Storage access with the standard library only, for hosts without packages.

Paths are relative to the client's URL. An outage raises one of STORAGE_ERRORS.
"""

import hashlib
import hmac
import http.client
import os
import time
from pathlib import Path
from urllib.parse import quote, urlencode, urlsplit
from xml.etree import ElementTree

STORAGE_ERRORS = (OSError, http.client.HTTPException)


class PosixClient:
    has_atomic_directories = True

    def __init__(self, url):
        self._root = Path(url).resolve()
        self.url = str(self._root)

    def write_file(self, path, content):
        """Writes durably, so that a power loss does not change a job's input."""
        target = self._root / path
        target.parent.mkdir(parents=True, exist_ok=True)
        target.write_bytes(content)
        for entry in (path, *Path(path).parents, ".."):
            descriptor = os.open(self._root / entry, os.O_RDONLY)
            os.fsync(descriptor)
            os.close(descriptor)

    def replace_file(self, path, content):
        """Gives `path` another version in one step."""
        self.write_file(f"uploads/{path}", content)
        (self._root / path).parent.mkdir(parents=True, exist_ok=True)
        (self._root / "uploads" / path).rename(self._root / path)

    def read_file(self, path):
        """Returns None if `path` is absent."""
        try:
            return (self._root / path).read_bytes()
        except FileNotFoundError:
            return None

    def delete_file(self, path):
        (self._root / path).unlink(missing_ok=True)

    def list_files(self, directory):
        """Returns the paths of all files below `directory`, relative to it."""
        return [os.path.relpath(Path(parent, name), self._root / directory)
                for parent, _, names in os.walk(self._root / directory) for name in names]


class S3Client:
    has_atomic_directories = False

    def __init__(self, url, environment):
        self.url = url
        self._bucket, _, self._prefix = f"{url.removeprefix('s3://')}/".partition("/")
        self._environment = environment
        self._endpoint = urlsplit(environment["AWS_ENDPOINT_URL"])

    def write_file(self, path, content):
        self._send_request("PUT", self._prefix + path, body=content)

    replace_file = write_file

    def read_file(self, path):
        return self._send_request("GET", self._prefix + path)

    def delete_file(self, path):
        self._send_request("DELETE", self._prefix + path)

    def list_files(self, directory):
        query = {"list-type": "2", "prefix": f"{self._prefix}{directory}/"}
        paths = []
        while True:
            page = ElementTree.fromstring(self._send_request("GET", "", query))
            paths += [key.text.removeprefix(query["prefix"])
                      for key in page.findall("{*}Contents/{*}Key")]
            if page.findtext("{*}IsTruncated") != "true":
                return paths
            query["continuation-token"] = page.findtext("{*}NextContinuationToken")

    def _send_request(self, method, key, query=None, body=b""):
        path = quote(f"/{self._bucket}/{key}")
        query_text = urlencode(sorted((query or {}).items()), quote_via=quote)
        connection_type = (http.client.HTTPSConnection if self._endpoint.scheme == "https"
                           else http.client.HTTPConnection)
        connection = connection_type(self._endpoint.netloc, timeout=30)
        try:
            connection.request(method, f"{path}?{query_text}", body,
                               self._sign_request(method, path, query_text))
            response = connection.getresponse()
            content = response.read()
        finally:
            connection.close()
        if response.status == 404 and b"NoSuchKey" in content:
            return None
        if response.status >= 300:
            raise OSError(f"method={method} path={path}: status={response.status} {content[:300]}")
        return content

    def _sign_request(self, method, path, query_text):
        """Returns the headers of Signature Version 4."""
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {"host": self._endpoint.netloc, "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
                   "x-amz-date": timestamp}
        header_names = ";".join(headers)
        request = "\n".join([method, path, query_text, *map(":".join, headers.items()), "",
                             header_names, "UNSIGNED-PAYLOAD"])
        region = self._environment.get("AWS_REGION", "us-east-1")
        scope = f"{timestamp[:8]}/{region}/s3/aws4_request"
        request_digest = hashlib.sha256(request.encode()).hexdigest()
        signature = f"AWS4{self._environment['AWS_SECRET_ACCESS_KEY']}".encode()
        for text in (*scope.split("/"),
                     f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_digest}"):
            signature = hmac.digest(signature, text.encode(), "sha256")
        return {**headers, "authorization": (
            f"AWS4-HMAC-SHA256 Credential={self._environment['AWS_ACCESS_KEY_ID']}/{scope}, "
            f"SignedHeaders={header_names}, Signature={signature.hex()}")}


def create_storage_client(url, environment):
    return S3Client(url, environment) if url.startswith("s3://") else PosixClient(url)
