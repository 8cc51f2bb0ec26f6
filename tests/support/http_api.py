"""A coordinator with --http, and a client for it."""

import contextlib
import http.client
import json
import secrets

from prometheus_client.parser import text_string_to_metric_families

from support.process import is_listening, wait_until


class HttpApi:
    def __init__(self, cluster, *options, faults=""):
        self.address = cluster.reserve_address()
        self.token = secrets.token_hex(16)
        token_path = cluster.directory / f"token-{len(cluster.coordinators)}"
        # As a Windows editor saves it.
        token_path.write_bytes(f"{self.token}\r\n".encode("utf-8-sig"))
        self.coordinator = cluster.start_coordinator(
            "--http", self.address, "--http-token-file", token_path, *options, faults=faults)
        self._wait_for_server()

    def restart(self):
        self.coordinator.restart()
        self._wait_for_server()

    def _wait_for_server(self):
        wait_until(lambda: is_listening(self.address), f"HTTP listens on address={self.address}")

    def send_request(self, path, method="GET"):
        return send_request(self.address, path, f"Bearer {self.token}", method)

    def get_json(self, path, expected_status=200):
        response, body = self.send_request(path)
        assert response.status == expected_status, body
        assert response.headers["Content-Type"] == "application/json"
        return json.loads(body)

    def get_metrics(self):
        """Returns each sample's value by name, followed by its label values in label name order."""
        response, body = self.send_request("/metrics")
        assert response.status == 200, body
        return {" ".join([sample.name, *(value for _, value in sorted(sample.labels.items()))]):
                sample.value
                for family in text_string_to_metric_families(body) for sample in family.samples}


def send_request(address, path, authorization=None, method="GET"):
    """Returns the response and its body as text."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
        connection.request(method, path,
                           headers={"Authorization": authorization} if authorization else {})
        response = connection.getresponse()
        return response, response.read().decode()
