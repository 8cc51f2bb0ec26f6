"""An HTTP proxy in front of MinIO that alters selected requests and replies."""

import contextlib
import dataclasses
import http.client
import http.server
import re
import ssl
import subprocess
import threading

from support.process import split_address


@dataclasses.dataclass
class Reply:
    status: int
    body: bytes
    headers: dict = dataclasses.field(default_factory=dict)


def make_error_action(status, code):
    """Returns an action that answers with an S3 error and does not forward the request."""
    body = f"  \n<Error><Code>{code}</Code><Message>injected</Message></Error>".encode()
    return lambda request: request.send_reply(Reply(status, body))


@dataclasses.dataclass
class Rule:
    pattern: str
    actions: object
    match_count: int = 0


class Request(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self):
        with self.server.lock:
            self.server.connection_count += 1
        with contextlib.suppress(OSError):
            super().handle()

    def apply_rules(self):
        size_bytes = int(self.headers.get("content-length", 0))
        if self.server.should_interrupt_body(self):
            self.rfile.read(size_bytes // 4)
            self.close_connection = True
            return
        self.body = self.rfile.read(size_bytes)
        if len(self.body) == size_bytes:
            self.server.select_action(f"{self.command} {self.path}\n{self.headers}")(self)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = apply_rules

    def fetch_reply(self):
        """Forwards the request with its Host header, so that MinIO verifies its signature."""
        with contextlib.closing(http.client.HTTPConnection(*self.server.target)) as connection:
            connection.request(self.command, self.path, self.body, dict(self.headers))
            response = connection.getresponse()
            return Reply(response.status, response.read(),
                         {name.lower(): value for name, value in response.getheaders()
                          if name.lower() not in ("transfer-encoding", "connection")})

    def send_reply(self, reply):
        self.send_response_only(reply.status)
        for name, value in {"content-length": len(reply.body), **reply.headers}.items():
            if name != "content-length" or "transfer-encoding" not in reply.headers:
                self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(reply.body)

    # The remaining methods are actions.

    def forward_request(self):
        self.send_reply(self.fetch_reply())

    def drop_reply(self):
        assert self.fetch_reply().status < 300
        self.close_connection = True

    def truncate_reply(self):
        reply = self.fetch_reply()
        self.send_reply(Reply(reply.status, reply.body[:len(reply.body) // 2], reply.headers))
        self.close_connection = True

    def stall_reply(self):
        self.truncate_reply()
        self.rfile.read()

    def send_chunked_reply(self):
        reply = self.fetch_reply()
        chunks = [reply.body[start:start + 70_001] for start in range(0, len(reply.body), 70_001)]
        body = b"".join(b"%x\r\n%s\r\n" % (len(chunk), chunk) for chunk in [*chunks, b""])
        self.send_reply(
            Reply(reply.status, body, {**reply.headers, "transfer-encoding": "chunked"}))

    def corrupt_request(self, offset=-1):
        self.body = bytearray(self.body)
        self.body[offset] ^= 1
        self.forward_request()

    def corrupt_payload(self):
        self.corrupt_request(offset=100)


class S3Proxy(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, target_address, listen_address=("127.0.0.1", 0)):
        super().__init__(listen_address, Request)
        self.target = split_address(target_address)
        self.lock = threading.Lock()
        self.rules = []
        self.should_interrupt_body = lambda request: False
        self.tls_context = None
        self.connection_count = 0
        self.request_count = 0
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def get_request(self):
        connection, address = super().get_request()
        if self.tls_context:
            connection = self.tls_context.wrap_socket(connection, server_side=True,
                                                      do_handshake_on_connect=False)
        return connection, address

    def add_rule(self, pattern, actions):
        """Applies each of `actions` to one request whose method, target and header lines match."""
        self.rules.append(Rule(pattern, iter(actions)))
        return self.rules[-1]

    def select_action(self, request_text):
        with self.lock:
            self.request_count += 1
            for rule in self.rules:
                if re.search(rule.pattern, request_text) and (action := next(rule.actions, None)):
                    rule.match_count += 1
                    return action
        return Request.forward_request


def insert_s3_proxy(cluster, minio_server):
    """Routes the processes that `cluster` starts from now on through a new proxy."""
    proxy = cluster.enter_context(S3Proxy(minio_server.address))
    cluster.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{proxy.server_port}"
    return proxy


def enable_tls(cluster, proxy, host, certificate_name):
    """Gives the proxy a self-signed certificate, and returns its path."""
    certificate_path, key_path = cluster.directory / "server.crt", cluster.directory / "server.key"
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=test", "-addext",
         f"subjectAltName={certificate_name}", "-keyout", key_path, "-out", certificate_path],
        check=True, capture_output=True)
    proxy.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    proxy.tls_context.load_cert_chain(certificate_path, key_path)
    cluster.environment["AWS_ENDPOINT_URL"] = f"https://{host}:{proxy.server_port}"
    return str(certificate_path)
