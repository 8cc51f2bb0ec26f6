"""What all scripts share: their settings, waiting, MinIO, and the verdict."""

import contextlib
import os
import socket
import sys
import tempfile
import time
import traceback
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = os.environ["RANGESORT_BINARY"]
IS_CONTROL = "--control" in sys.argv
# Only bounds a hang in a step that is expected to end.
TIMEOUT_SECONDS = 180
BUCKET = "freight"
STORE_CREDENTIAL = "administrator"


class SetupError(Exception):
    """A step before the behaviour under test has failed, so the script has no verdict."""


def require(condition, message):
    if not condition:
        raise SetupError(message)


def get_release(version):
    """Returns the program of an earlier release, such as "1.3"."""
    return str(Path(os.environ["RANGESORT_TEST_RELEASES"], version))


def wait_until(condition, description="the condition", timeout_seconds=TIMEOUT_SECONDS,
               interval_seconds=0.02):
    """Polls `condition` and returns its first true value."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()):
        require(time.monotonic() < deadline,
                f"timeout_seconds={timeout_seconds} while waiting for {description}")
        time.sleep(interval_seconds)
    return value


_port_reservations = []


def find_free_port():
    """The port stays bound with SO_REUSEADDR, so only a listener that names it can take it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    _port_reservations.append(reservation)
    return reservation.getsockname()[1]


def write_file(path, content):
    """Overwrites `path` in place."""
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_bytes(content.encode() if isinstance(content, str) else content)


def upload_file(path, content):
    """Replaces `path` by a rename."""
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    write_file("upload.tmp", content)
    os.rename("upload.tmp", path)


def get_last_line(text):
    return (text.strip().splitlines() or [""])[-1]


def start_store(start_process, environment, bucket=BUCKET, certificate_directory=None):
    """Starts MinIO by `start_process(*command)`, and adds its settings to `environment` first.

    Returns a boto3 client. With `certificate_directory`, the store uses TLS.
    """
    import boto3
    from botocore.handlers import add_expect_header
    address = f"127.0.0.1:{find_free_port()}"
    endpoint = f"{'https' if certificate_directory else 'http'}://{address}"
    environment.update(
        AWS_ENDPOINT_URL=endpoint, AWS_REGION="us-east-1", AWS_ACCESS_KEY_ID=STORE_CREDENTIAL,
        AWS_SECRET_ACCESS_KEY=STORE_CREDENTIAL, MINIO_ROOT_USER=STORE_CREDENTIAL,
        MINIO_ROOT_PASSWORD=STORE_CREDENTIAL, MINIO_BROWSER="off", MINIO_UPDATE="off",
        MINIO_CI_CD="on", GOMAXPROCS="4")
    os.makedirs(f"store/{bucket}")
    start_process("minio", "server", "--quiet", "--address", address, os.path.abspath("store"),
                  *(["--certs-dir", certificate_directory] if certificate_directory else []))
    client = boto3.client(
        "s3", endpoint_url=endpoint, region_name="us-east-1", aws_access_key_id=STORE_CREDENTIAL,
        aws_secret_access_key=STORE_CREDENTIAL,
        verify=f"{certificate_directory}/public.crt" if certificate_directory else None)

    # After an empty PUT with this header, MinIO's reply to the next request takes 30 s.
    client.meta.events.unregister("before-call.s3", add_expect_header)

    def has_bucket():
        with contextlib.suppress(Exception):
            return client.head_bucket(Bucket=bucket)

    wait_until(has_bucket, "MinIO", interval_seconds=0.2)
    return client


def report_verdict(check):
    """Calls `check()` in a temporary directory. It returns (has_bug, description).

    Exits with 1 if the bug shows, with 0 if the behaviour is correct, and with 2 after an
    exception.
    """
    try:
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
            os.chdir(directory)
            os.environ["HOME"] = os.getcwd()
            has_bug, description = check()
    except Exception as error:
        traceback.print_exc()
        print(f"NO VERDICT: {' '.join(str(error).split())}")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {' '.join(description.split())}")
    sys.exit(1 if has_bug else 0)


def run_check(check):
    """Reports the verdict of `check(is_control)`."""
    report_verdict(lambda: check(IS_CONTROL))
