"""A loopback mock of the services that issue temporary credentials, and their use with MinIO."""

import datetime
import http.server
import itertools
import json
import secrets
import threading
import time
from urllib.parse import parse_qs

import boto3

from support.s3_proxy import make_error_action

ROLE_ARN = "arn:aws:iam::000000000000:role/sorter"
ROLES_PATH = "/latest/meta-data/iam/security-credentials/"
SERVICE_TOKEN = "service+token/1="


def issue_credentials(minio_server, policy=None):
    """Returns real temporary credentials of MinIO, which `policy` may restrict."""
    environment = minio_server.environment
    client = boto3.client(
        "sts", endpoint_url=environment["AWS_ENDPOINT_URL"], region_name="us-east-1",
        aws_access_key_id=environment["AWS_ACCESS_KEY_ID"],
        aws_secret_access_key=environment["AWS_SECRET_ACCESS_KEY"],
        config=boto3.session.Config(proxies={}))
    reply = client.assume_role(RoleArn=ROLE_ARN, RoleSessionName=secrets.token_hex(4),
                               **({"Policy": json.dumps(policy)} if policy else {}))
    return {name: reply["Credentials"][name]
            for name in ("AccessKeyId", "SecretAccessKey", "SessionToken")}


def revoke_credentials(proxy, credentials):
    """Answers as MinIO does for an expired token. Returns the rule."""
    return proxy.add_rule(f"Credential={credentials['AccessKeyId']}/",
                          itertools.repeat(make_error_action(403, "InvalidAccessKeyId")))


class Request(http.server.BaseHTTPRequestHandler):
    """Replies in HTTP/1.0 without a length, so that the end of the connection ends the body."""

    def do_PUT(self):
        self.send_text(self.path == "/latest/api/token"
                       and "x-aws-ec2-metadata-token-ttl-seconds" in self.headers, SERVICE_TOKEN)

    def do_GET(self):
        if self.path == "/container?id=1":
            return self.send_json(self.headers["authorization"] == SERVICE_TOKEN)
        is_authorized = self.headers["x-aws-ec2-metadata-token"] == SERVICE_TOKEN
        if self.path == ROLES_PATH:
            return self.send_text(is_authorized, "sorter")
        return self.send_json(is_authorized and self.path == f"{ROLES_PATH}sorter")

    def do_POST(self):
        form = parse_qs(self.rfile.read(int(self.headers["content-length"])).decode())
        if self.server.error_codes:
            self.send_response_only(400)
            self.end_headers()
            self.wfile.write(f"<ErrorResponse><Error><Code>{self.server.error_codes.pop()}</Code>"
                             "</Error></ErrorResponse>".encode())
            return
        expected = {"Action": ["AssumeRoleWithWebIdentity"], "RoleArn": [ROLE_ARN],
                    "WebIdentityToken": [SERVICE_TOKEN]}
        content = "".join(f"<{name}>{value}</{name}>"
                          for name, value in self.server.take_credentials().items())
        for name in ("Credentials", "AssumeRoleWithWebIdentityResult",
                     "AssumeRoleWithWebIdentityResponse"):
            content = f"<{name}>{content}</{name}>"
        self.send_text(all(form.get(name) == value for name, value in expected.items())
                       and "RoleSessionName" in form, content)

    def send_json(self, is_authorized):
        credentials = self.server.take_credentials()
        credentials["Token"] = credentials.pop("SessionToken")
        self.send_text(is_authorized, json.dumps({"Code": "Success", **credentials}))

    def send_text(self, is_authorized, text):
        time.sleep(self.server.delay_seconds)
        self.send_response_only(self.server.error_status or (200 if is_authorized else 401))
        self.end_headers()
        self.wfile.write(text.encode())


class CredentialService(http.server.ThreadingHTTPServer):
    """The token service, a container agent and the instance metadata service in one."""

    request_queue_size = 128

    def __init__(self, credentials):
        super().__init__(("127.0.0.1", 0), Request)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.credentials = credentials
        self.lifetime_seconds = 3600
        self.error_status = None
        self.error_codes = []  # The token service answers one request with each.
        self.delay_seconds = 0
        self.fetch_count = 0
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def take_credentials(self):
        self.fetch_count += 1
        expiry_time = (datetime.datetime.now(datetime.timezone.utc)
                       + datetime.timedelta(seconds=self.lifetime_seconds))
        return {**self.credentials, "Expiration": expiry_time.strftime("%Y-%m-%dT%H:%M:%SZ")}
