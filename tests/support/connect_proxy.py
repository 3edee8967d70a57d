"""An HTTP CONNECT proxy that reaches only the loopback ports that a test gives it."""

import base64
import contextlib
import select
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

LOGIN = "user:secret-password"


class ConnectHandler(BaseHTTPRequestHandler):
    def do_CONNECT(self):
        expected_header = f"Basic {base64.b64encode(LOGIN.encode()).decode()}"
        if self.headers["Proxy-Authorization"] != expected_header:
            return self.send_error(407)
        self.server.requested_addresses.append(self.path)
        if self.path not in self.server.ports:
            return self.send_error(403)
        target = ("127.0.0.1", self.server.ports[self.path])
        with contextlib.suppress(OSError), socket.create_connection(target) as upstream:
            self.send_response(200)
            self.end_headers()
            destinations = {self.connection: upstream, upstream: self.connection}
            for connection in destinations:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while True:
                for source in select.select(destinations, [], [])[0]:
                    if not (data := source.recv(1 << 16)):
                        return None
                    destinations[source].sendall(data)

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def serve_proxy(ports):
    """`ports` has the loopback port for each HOST:PORT that the proxy allows."""
    with ThreadingHTTPServer(("127.0.0.1", 0), ConnectHandler) as server:
        server.socket.listen(128)
        server.ports, server.requested_addresses = ports, []
        server.url = f"http://{LOGIN}@127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
