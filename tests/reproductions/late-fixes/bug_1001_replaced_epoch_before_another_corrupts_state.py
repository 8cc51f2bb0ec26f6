"""Bug 1001: a cut-off leader's delayed lease replaces an epoch segment that another epoch segment
follows. No record is lost, but no coordinator can read the state log any more.

The successor is killed before its first lease, and restarts. In the control it writes one first.
"""

import http.client
import http.server
import re
import threading

from common import BUCKET, IS_CONTROL, find_free_port, require, wait_until
from workspace import KEY_OPTIONS, kill_process_tree, make_records, run_check, write_records


class Request(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        segment = re.search(r"state/\d+\.segment", self.path)
        if self.server.is_cut and self.command == "PUT" and segment:
            self.server.held_puts.append((segment[0], body))
            self.rfile.read()
            return
        connection = http.client.HTTPConnection(self.server.store_address)
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        content = response.read()
        connection.close()
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_DELETE = forward_request


def start_proxy(endpoint):
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Request)
    proxy.store_address = endpoint.removeprefix("http://")
    proxy.is_cut, proxy.held_puts = False, []
    proxy.handle_error = lambda *_: None
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return proxy


def check_state_log(workspace):
    store = workspace.start_store()
    proxy = start_proxy(workspace.environment["AWS_ENDPOINT_URL"])
    address = workspace.environment["RANGESORT_COORDINATOR"] = f"127.0.0.1:{find_free_port()}"

    def start_coordinator(name, **variables):
        process = workspace.start_process(name, "coordinator", "--standby", "--listen", address,
                                          "--state", f"s3://{BUCKET}/state", variables=variables)
        wait_until(lambda: "became leader" in workspace.read_log(name)
                   or process.poll() is not None, f"coordinator={name} leads or exits")
        return process

    leader = start_coordinator("leader", AWS_ENDPOINT_URL=f"http://127.0.0.1:{proxy.server_port}")
    proxy.is_cut = True
    wait_until(lambda: proxy.held_puts, "the leader sends a lease")
    kill_process_tree(leader)
    successor = start_coordinator(
        "successor", RANGESORT_FAULTS="" if IS_CONTROL else "coordinator.after_log.epoch=kill")
    if IS_CONTROL:
        workspace.run_command("status")  # The reply follows a lease.
    kill_process_tree(successor)
    restarted = start_coordinator("restarted")
    write_records(workspace.directory / "in/scans", make_records(1))
    job_id = workspace.query_json("submit", "--detach", "--input", "in", "--output", "out",
                                  *KEY_OPTIONS)["job_id"]
    key, content = proxy.held_puts[0]
    require(store.get_object(Bucket=BUCKET, Key=key)["Body"].read() != content,
            f"key={key} is not the successor's")
    # As MinIO does when the server with the waiting PUT regains its locks before its read quorum.
    store.put_object(Bucket=BUCKET, Key=key, Body=content)
    kill_process_tree(restarted)
    if start_coordinator("last").poll() is not None:
        return True, f"job_id={job_id} is lost: {workspace.read_log('last').splitlines()[-1]}"
    status = workspace.run_command("status", job_id, expected_status=None).returncode
    return status != 0, f"the status of job_id={job_id} has exit_status={status}"


run_check(check_state_log)
