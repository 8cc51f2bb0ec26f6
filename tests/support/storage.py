"""Access to durable storage that is independent of rangesort: a directory or a MinIO bucket.

Paths are relative to the storage's root.
"""

import contextlib
import os
import secrets
import shutil
import urllib.request
from pathlib import Path

import boto3
import pytest
from botocore.handlers import add_expect_header

from support import NO_METADATA_ENVIRONMENT
from support.process import Process, reserve_address, wait_until


class PosixStorage:
    name = "posix"
    worker_memory = "16MiB"
    environment = {}

    def __init__(self, root):
        self.root = root
        root.mkdir(exist_ok=True)

    def get_url(self, path):
        return str(self.root / path)

    def write_file(self, path, content):
        (self.root / path).parent.mkdir(parents=True, exist_ok=True)
        (self.root / path).write_bytes(content)

    def read_file(self, path):
        return (self.root / path).read_bytes()

    def delete_file(self, path):
        (self.root / path).unlink()

    def delete_directory(self, path):
        shutil.rmtree(self.root / path)

    def list_files(self, directory=""):
        """Returns the sorted paths of all files below `directory`."""
        return sorted(str(Path(parent, name).relative_to(self.root))
                      for parent, _, names in os.walk(self.root / directory) for name in names)

    def get_version(self, path):
        status = (self.root / path).stat()
        return status.st_ino, status.st_mtime_ns

    def list_temporary_entries(self, output):
        """Returns the hidden siblings of directory `output` that belong to it."""
        directory = self.root / output
        return [path.name for path in directory.parent.glob(f".{directory.name}.*")]


class S3Storage:
    name = "s3"
    worker_memory = "96MiB"

    def __init__(self, server, bucket=None):
        self.client = server.client
        self.environment = server.environment
        self.bucket = bucket or f"test-{secrets.token_hex(6)}"
        self.client.create_bucket(Bucket=self.bucket)

    def get_url(self, path):
        return f"s3://{self.bucket}/{path}"

    def write_file(self, path, content):
        self.client.put_object(Bucket=self.bucket, Key=path, Body=bytes(content))

    def read_file(self, path):
        return self.client.get_object(Bucket=self.bucket, Key=path)["Body"].read()

    def delete_file(self, path):
        self.client.delete_object(Bucket=self.bucket, Key=path)

    def delete_directory(self, path):
        for file_path in self.list_files(path):
            self.delete_file(file_path)

    def list_files(self, directory=""):
        pages = self.client.get_paginator("list_objects_v2").paginate(
            Bucket=self.bucket, Prefix=directory and f"{directory}/")
        return sorted(entry["Key"] for page in pages for entry in page.get("Contents", []))

    def get_version(self, path):
        reply = self.client.head_object(Bucket=self.bucket, Key=path)
        return reply["ETag"], reply["LastModified"]

    def list_temporary_entries(self, output):
        """Returns the keys of unfinished multipart uploads below `output`."""
        uploads = self.client.list_multipart_uploads(Bucket=self.bucket).get("Uploads", [])
        keys = [upload["Key"] for upload in uploads if upload["Key"].startswith(f"{output}/")]
        # Without an exact key, MinIO also lists the uploads of other tests' buckets.
        return [key for key in keys if "Uploads" in self.client.list_multipart_uploads(
            Bucket=self.bucket, Prefix=key)]


class MinioServer(contextlib.ExitStack):
    """Runs `minio` from PATH on loopback, with random credentials."""

    def __init__(self, directory, server_environment=None):
        super().__init__()
        assert shutil.which("minio"), "minio is not on PATH; ./test.sh installs it"
        self.address = self.enter_context(reserve_address())
        access_key, secret_key = secrets.token_hex(8), secrets.token_hex(16)
        endpoint_url = f"http://{self.address}"
        self.environment = {"AWS_ENDPOINT_URL": endpoint_url, "AWS_REGION": "us-east-1",
                            "AWS_ACCESS_KEY_ID": access_key, "AWS_SECRET_ACCESS_KEY": secret_key,
                            **NO_METADATA_ENVIRONMENT}
        self.client = boto3.client(
            "s3", endpoint_url=endpoint_url, region_name="us-east-1", aws_access_key_id=access_key,
            aws_secret_access_key=secret_key, config=boto3.session.Config(proxies={}))
        # After an empty PUT with this header, MinIO's reply to the next request takes 30 s.
        self.client.meta.events.unregister("before-call.s3", add_expect_header)
        self.process = Process(
            ["minio", "server", "--quiet", "--address", self.address, directory / "data"],
            directory / "minio.log",
            {"PATH": os.environ["PATH"], "HOME": str(directory), "MINIO_ROOT_USER": access_key,
             "MINIO_ROOT_PASSWORD": secret_key, "MINIO_UPDATE": "off", "MINIO_BROWSER": "off",
             "MINIO_CALLHOME_ENABLE": "off", "GOMAXPROCS": "4", **(server_environment or {})})
        self.callback(self.process.kill)

    def start(self):
        self.process.start()
        wait_until(self._is_ready, f"MinIO is ready at address={self.address}")
        return self

    def _is_ready(self):
        assert self.process.is_running(), self.process.read_log()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError):
            return opener.open(f"http://{self.address}/minio/health/cluster").status == 200
        return False


def parametrize_points(common_points, posix_points=()):
    """Runs a test for each fault `point` on each back end that has it."""
    return pytest.mark.parametrize(
        ("storage", "point"),
        [*(("posix", point) for point in (*common_points, *posix_points)),
         *(("s3", point) for point in common_points)], indirect=["storage"])
