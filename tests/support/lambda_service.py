"""A loopback mock of Lambda's Invoke API. Each invocation runs the example handler in a process.

FUNCTION_PACKAGE may name a directory from `build-package`. The handler then sees no other package.
"""

import contextlib
import json
import os
import subprocess
import sys
import threading
import venv
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

FUNCTION_NAME = "burstmesh-worker"
RUNTIME_SOURCE = """
import json, os, sys, types
sys.path.insert(0, sys.argv[1])
import handler
def get_remaining_ms():
    return handler.HAND_OFF_MARGIN_MS if os.path.exists(sys.argv[2]) else 900_000
context = types.SimpleNamespace(get_remaining_time_in_millis=get_remaining_ms)
try:
    handler.handle_invocation(json.load(sys.stdin), context)
except Exception as error:
    print(json.dumps({"errorType": type(error).__name__, "errorMessage": str(error)}))
"""


def create_function_error(body):
    return 200, {"X-Amz-Function-Error": "Unhandled"}, body


@dataclass
class LambdaService:
    directory: Path
    command: list
    events: list = field(default_factory=list)
    responses: list = field(default_factory=list)
    """(status, headers, body) for the next requests, which run nothing. None is never answered."""
    running_indexes: set = field(default_factory=set)
    lock: threading.Lock = field(default_factory=threading.Lock)
    closed: threading.Event = field(default_factory=threading.Event)

    def expire_invocations(self):
        for index in range(len(self.events)):
            (self.directory / f"deadline-{index}").touch()

    def invoke_function(self, payload):
        with self.lock:
            index = len(self.events)
            self.events.append(json.loads(payload))
            responses, self.responses = self.responses[:1], self.responses[1:]
        if responses == [None] or self.closed.is_set():
            self.closed.wait()
            return 500, {}, {}
        if responses:
            return responses[0]
        self.running_indexes.add(index)
        command = [*self.command, self.directory / f"deadline-{index}"]
        output = subprocess.check_output(command, input=payload, env={}, cwd=self.directory)
        self.running_indexes.remove(index)
        return create_function_error(json.loads(output)) if output else (200, {}, None)


@contextlib.contextmanager
def serve_lambda(directory, monkeypatch):
    """Also point boto3, in this process and its children, at the mock and at nothing else."""
    python, package = sys.executable, os.environ.get("FUNCTION_PACKAGE")
    if package:
        venv.create(directory / "empty-environment", symlinks=True)
        python = directory / "empty-environment/bin/python"
    package = package or Path(__file__).parents[2] / "examples/function"
    service = LambdaService(directory, [python, "-P", "-c", RUNTIME_SOURCE, package])

    class RequestHandler(BaseHTTPRequestHandler):
        def do_POST(self):
            assert self.path == f"/2015-03-31/functions/{FUNCTION_NAME}/invocations"
            payload = self.rfile.read(int(self.headers["Content-Length"]))
            status, headers, body = service.invoke_function(payload)
            with contextlib.suppress(ConnectionError):
                self.send_response_only(status)
                for header in headers.items():
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

    for name in list(os.environ):
        if name.startswith("AWS_") or name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)
    with ThreadingHTTPServer(("127.0.0.1", 0), RequestHandler) as server:
        server.daemon_threads = False
        variables = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_ACCESS_KEY_ID": "dummy",
            "AWS_SECRET_ACCESS_KEY": "dummy",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "BOTO_CONFIG": os.devnull,
        }
        for variable in variables.items():
            monkeypatch.setenv(*variable)
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield service
        finally:
            service.closed.set()
            server.shutdown()
            service.expire_invocations()
