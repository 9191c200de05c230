"""A row waits for approval. Its payer pays it another way and cancels it. The cancel's answer is slow, and meanwhile a
scheduled `--retry-failed` runs. With `--restart` there is no other run: the node is killed just after it has answered.
The payer believes "Stopped", and otherwise tells the approver to reject the row. The control's answer comes at once.
"""

import http.client
import sys
import threading
import tomllib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from frame import run
from operators import HOST, Network, need, within
from staffed import staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    a, b = net.line(2)
    juma = b.open_account("juma", "USD")
    tom, ann = staff(a)
    file = net.folder / "may.csv"
    file.write_text(f"key,to,amount,asset\na,{juma},100,USD\n")
    retry = ("pay", "--file", file, "--key", "may", "--retry-failed")
    tom.expect(7, *retry)
    api = tomllib.loads(a.config.read_text())["api"]["listen"]
    restarts = "--restart" in sys.argv and not control

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            node = http.client.HTTPConnection(api)
            try:
                body = self.rfile.read(int(self.headers["Content-Length"] or 0))
                node.request(self.command, self.path, body, dict(self.headers))
                answer = node.getresponse()
                status, body = answer.status, answer.read()
            except OSError:
                return
            if "/cancel" in self.path and not control:
                a.stop() if restarts else tom.expect(7, *retry)
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

        def log_message(self, *_: object) -> None:
            pass

    proxy = net.cleanup.enter_context(ThreadingHTTPServer((HOST, net.ports()), Proxy))
    threading.Thread(target=proxy.serve_forever).start()
    net.cleanup.callback(proxy.shutdown)
    url = f"http://{HOST}:{proxy.server_port}"
    said = net.must("payment", "may/a", "--cancel", "--api", url, "--token", tom.token).last_line
    if restarts:
        a.start()
        need("a route", lambda: a.quote(b.address, "1"))
    tom.run(*retry)
    for request in waiting(a):
        ann.expect(0, "approve" if said.startswith("Stopped") else "reject", request["id"])
    is_paid = within(3, lambda: b.balance("juma") > 0)
    return not is_paid, f"expected nothing paid after {said!r}; saw {b.balance('juma')} paid"


run(case)
