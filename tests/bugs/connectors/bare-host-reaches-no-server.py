"""On a host with no certificate authorities, the node cannot post packets even to a plain http connector.

An https server must have the cure named, and must work once SSL_CERT_FILE names its own certificate.
"""

import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from nginx import certify
from operators import HOST, Network, within
from wire import Client, Prepare, fulfill, plain, run


class Connector(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = fulfill(Prepare.decode(self.rfile.read(int(self.headers["Content-Length"]))).data)
        self.wfile.write(f"HTTP/1.0 200 OK\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)


def case(net: Network) -> tuple[bool, str, str]:
    (nothing := net.folder / "nothing").mkdir()
    net.environment |= {"PATH": str(nothing), "TMPDIR": str(nothing / "missing"), "SSL_CERT_DIR": str(nothing)}
    node = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    certificate, key = certify(net.folder, "connector", "-addext", f"subjectAltName=IP:{HOST}")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    server = net.cleanup.enter_context(ThreadingHTTPServer((HOST, net.ports()), Connector))
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, args=(0.05,)).start()
    net.cleanup.callback(server.shutdown)

    near = Client(node, "near", lambda prepare: fulfill(prepare.data))
    far = Client(node, "far", interledger={"url": f"https://{HOST}:{server.server_port}/", "token": "outgoing"})
    sender = Client(node, "sender", balance="50")
    heard = [sender.send(plain(to.address, "1"))[:3] for to in (near, far)]
    is_told = within(5, lambda: "ca-certificates" in node.log.read_text())
    node.environment["SSL_CERT_FILE"] = str(certificate)
    node.restart()
    seen = (*heard, is_told, sender.send(plain(far.address, "1"))[:3])
    return seen == ("Ful", "T01", True, "Ful"), "http to work, the cure, and then https to work", str(seen)


run(case)
