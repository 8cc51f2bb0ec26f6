"""A job whose runs fit in scratch must finish although its run storage refuses reads.

A proxy answers each GET of an existing stored run with 403, as a bucket with SSE-KMS does for a
role without kms:Decrypt. Scratch is 1.25 times the input, and the script first shows that this
suffices. --control allows the reads.
"""

import http.client
import http.server
import threading

from common import find_free_port, require
from harness import create_records, run_script

DENIAL = b"<Error><Code>AccessDenied</Code><Message>Access Denied.</Message></Error>"


def start_proxy(store_address, denies_reads):
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            connection = http.client.HTTPConnection(store_address)
            connection.request(self.command, self.path, body, dict(self.headers))
            reply = connection.getresponse()
            status, headers, body = reply.status, reply.getheaders(), reply.read()
            connection.close()
            if denies_reads and self.command == "GET" and status in (200, 206) and \
                    "/_runs-" in self.path.split("?")[0]:
                status, headers, body = 403, [], DENIAL
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("transfer-encoding", "connection", "content-length"):
                    self.send_header(name, value)
            self.send_header("Content-Length", dict(headers).get("Content-Length", str(len(body))))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = forward_request

    server = http.server.ThreadingHTTPServer(("127.0.0.1", find_free_port()), Handler)
    server.handle_error = lambda *_: None  # Clients abort requests.
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def run_test(cluster, is_control):
    cluster.start_store()
    cluster.environment["AWS_ENDPOINT_URL"] = start_proxy(
        cluster.environment["AWS_ENDPOINT_URL"].removeprefix("http://"), not is_control)
    for index in range(8):
        cluster.write_file(f"input/{index}.dat", create_records(80_000, index))
    cluster.start_coordinator()
    for index in range(2):
        cluster.start_worker(f"worker-{index}", "--scratch-limit", "40MB")
    require(cluster.submit_job("input", "reference")[0] == 0, "scratch does not suffice")
    status, job = cluster.submit_job("input", "output", "--run-storage", "s3://data/runs",
                                     "--timeout", "90s")
    error = job["error"] or {}
    return status != 0, (f"status={status} maps={job['maps']} code={error.get('code')} "
                         f"message={error.get('message', '')[:200]!r}")


run_script(run_test)
