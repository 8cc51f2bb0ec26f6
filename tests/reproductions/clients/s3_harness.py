"""MinIO, and a proxy that can replace its replies."""

import contextlib
import http.client
import http.server
import os
import subprocess
import threading

from common import find_free_port, start_store


def enable_versioning(store, bucket):
    store.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})


def put_object(store, path, body=b""):
    """`path` is /BUCKET/KEY."""
    _, bucket, key = path.split("/", 2)
    store.put_object(Bucket=bucket, Key=key, Body=body)


def delete_object(store, path):
    _, bucket, key = path.split("/", 2)
    store.delete_object(Bucket=bucket, Key=key)


@contextlib.contextmanager
def start_minio():
    """Yields a boto3 client of a server with the bucket `freight`."""
    with contextlib.ExitStack() as stack:
        def start_process(*command):
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            stack.callback(process.kill)

        yield start_store(start_process, os.environ)


@contextlib.contextmanager
def start_proxy(store, find_error):
    """`find_error(method, target, headers)` returns None, or the (status, code) of a refusal."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            if error := find_error(self.command, self.path, self.headers):
                status, code = error
                content = f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()
                headers = [("x-amz-request-id", "1"), ("content-length", len(content))]
            else:
                client = http.client.HTTPConnection(store.meta.endpoint_url.removeprefix("http://"))
                with contextlib.closing(client):
                    client.request(self.command, self.path, body or None, dict(self.headers))
                    reply = client.getresponse()
                    status, content = reply.status, reply.read()
                headers = [item for item in reply.getheaders() if item[0] != "Transfer-Encoding"]
                if not reply.getheader("content-length"):
                    headers.append(("content-length", len(content)))
            self.send_response_only(status)
            for name, value in headers:
                self.send_header(name, value)
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(content)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request

    server = http.server.ThreadingHTTPServer(("127.0.0.1", find_free_port()), Handler)
    server.handle_error = lambda *_: None  # A client may close its connection at any time.
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{server.server_port}"
    try:
        yield
    finally:
        server.shutdown()
