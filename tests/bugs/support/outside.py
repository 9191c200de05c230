"""A connector's account, both ends of STREAM, and an Open Payments wallet.

The receiver and the wallet behave as Rafiki does: no total is kept, any packet that meets its minimum is taken, and an
incoming payment completes once it has its amount. Money that comes by SPSP belongs to no incoming payment.
"""

import base64
import hmac
import json
import os
import threading
import time
import tomllib
import urllib.request
from decimal import Decimal
from fractions import Fraction
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from firm import CONTROL, run  # noqa: F401 - The scripts take these from here.
from operators import DIRECT, HOST, SetupError, need
from wire import Reader, octets, sha256, varuint

FULFILL, REJECT, NEW_ADDRESS = 13, 14, 2


def reject(code, message="", data=b""):
    return bytes([REJECT]) + octets(code.encode() + octets(b"") + octets(message.encode()) + octets(data))


def serve(net, answer):
    """`answer(request, body)` gives a status and bytes. Gives the server's URL."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            status, body = answer(self, self.rfile.read(int(self.headers["Content-Length"] or 0)))
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST

        def log_message(self, *_):
            pass

    server = net.cleanup.enter_context(ThreadingHTTPServer((HOST, net.ports()), Handler))
    threading.Thread(target=server.serve_forever, args=(0.05,)).start()
    net.cleanup.callback(server.shutdown)
    return f"http://{HOST}:{server.server_port}"


def connect(payer, gate, answer, method="USD@york"):
    """Gives `gate` a connector for g.bank, and routes `payer` there. `answer(packet)` gives bytes, or an HTTP status."""

    def respond(_, packet):
        said = answer(packet)
        return (said, b"") if isinstance(said, int) else (200, said)

    url = serve(gate.net, respond)
    gate.put("/v1/accounts/bank", {"method": method, "interledger": {"url": url, "token": "outgoing"}})
    gate.put("/v1/routes/g.bank", {"account": "bank"})
    if payer is not gate:
        payer.put("/v1/routes/g.bank", {"node": {"id": gate.get("/v1/status")["id"], "method": method}})


def allow_loopback_pointers(node):
    node.edit_config("[api]\n", "[api]\nprivate_pointers = true\n")
    node.restart()


def api_url(node):
    return "http://" + tomllib.loads(node.config.read_text())["api"]["listen"]


class Receiver:
    """A stateless STREAM receiver, at one unit for one. `got` has what arrived, by the address's last segment."""

    def __init__(self, asset="USD", scale=2):
        self.asset, self.scale, self.got, self.names_asset = asset, scale, {}, True

    def details(self, tag):
        return f"g.bank.{tag}", base64.b64encode(sha256(f"g.bank.{tag}".encode())).decode()

    def refusal(self, tag, amount, frames):
        return None

    def answer(self, packet):
        fields = Reader(Reader(packet[1:]).octets())
        amount, _, condition = int.from_bytes(fields.read(8)), fields.read(17), fields.read(32)
        to, data = fields.octets(), fields.octets()
        tag, units, secret = to.decode().split(".")[-1], amount * 10**self.scale // 10**9, sha256(to)
        cipher = AESGCM(hmac.digest(secret, b"ilp_stream_encryption", "sha256"))
        plain = Reader(cipher.decrypt(data[:12], data[28:] + data[12:28], None)[2:])
        sequence, least = plain.varuint(), plain.varuint()
        frames = {plain.read(1)[0]: plain.octets() for _ in range(plain.varuint())}
        if refusal := self.refusal(tag, amount, frames):
            return refusal
        preimage = hmac.digest(hmac.digest(secret, b"ilp_stream_fulfillment", "sha256"), data, "sha256")
        takes = units >= least and sha256(preimage) == condition
        if takes and units:
            self.got[tag] = self.got.get(tag, 0) + Decimal(units).scaleb(-self.scale)
        said = [b"\x07" + octets(octets(self.asset.encode()) + bytes([self.scale]))]
        said *= self.names_asset and NEW_ADDRESS in frames
        head = bytes([1, FULFILL if takes else REJECT]) + varuint(sequence) + varuint(units) + varuint(len(said))
        sealed = cipher.encrypt(nonce := os.urandom(12), head + b"".join(said), None)
        reply = nonce + sealed[-16:] + sealed[:-16]
        return bytes([FULFILL]) + octets(preimage + octets(reply)) if takes else reject("F99", data=reply)


class Wallet(Receiver):
    """Serves the wallet address /bruno, grants, incoming payments and SPSP. `trouble` has statuses to answer first."""

    def __init__(self, net, asset="USD", scale=2):
        super().__init__(asset, scale)
        self.money = {"assetCode": asset, "assetScale": scale}
        self.amounts, self.completed, self.trouble, self.calls = {}, set(), [], []
        self.url = serve(net, self._http)
        self.address = f"{self.url}/bruno"

    def open(self, amount=None):
        tag = f"incoming{len(self.amounts) + 1}"
        self.amounts[tag] = amount and Decimal(amount)
        return f"{self.url}/incoming-payments/{tag}"

    def is_complete(self, tag):
        return tag in self.completed or bool(self.amounts.get(tag)) and self.got.get(tag, 0) >= self.amounts[tag]

    def refusal(self, tag, amount, frames):
        return amount and self.is_complete(tag) and reject("F02", "the incoming payment is complete")

    def _view(self, url):
        tag = url.split("/")[-1]
        money = lambda value: {"value": str(int(Decimal(value).scaleb(self.money["assetScale"])))} | self.money
        address, secret = self.details(tag)
        view = {"id": url, "walletAddress": self.address, "createdAt": "2027-01-01T00:00:00Z"}
        view |= {"completed": self.is_complete(tag), "receivedAmount": money(self.got.get(tag, 0))}
        view |= {"incomingAmount": money(self.amounts[tag])} if self.amounts[tag] else {}
        return view | {"methods": [{"type": "ilp", "ilpAddress": address, "sharedSecret": secret}]}

    def _http(self, request, body):
        path, is_spsp = request.path, "spsp4" in request.headers["Accept"]
        self.calls.append(f"{request.command} {path}" + " (SPSP)" * is_spsp)
        if self.trouble:
            return self.trouble.pop(0), b"<html>try again</html>"
        if path == "/bruno" and is_spsp:
            answer = dict(zip(("destination_account", "shared_secret"), self.details("spsp")))
        elif path == "/bruno":
            answer = {"id": self.address, "authServer": f"{self.url}/auth", "resourceServer": self.url} | self.money
        elif path == "/auth":
            answer = {"access_token": {"value": "token"}}
        elif path == "/incoming-payments":
            asked = json.loads(body).get("incomingAmount")
            answer = self._view(self.open(asked and Decimal(asked["value"]).scaleb(-asked["assetScale"])))
        elif path.endswith("/complete"):
            self.completed.add(path.split("/")[-2])
            answer = self._view(self.url + path.removesuffix("/complete"))
        elif request.headers["Authorization"]:
            answer = self._view(self.url + path)
        else:
            answer = {"receivedAmount": self._view(self.url + path)["receivedAmount"], "authServer": f"{self.url}/auth"}
        return 200, json.dumps(answer).encode()


class Sender:
    """Sends as the npm package ilp-protocol-stream does: one rate, from a probe; as much as the receiver's window
    takes at that rate; a window that only grows (RFC 29, 4.4.4); and the same again after the receiver's Reject."""

    def __init__(self, node, name, url, largest):
        self.token, self.url = f"token-of-{name}-0123456789abcdef", f"{api_url(node)}/v1/accounts/{name}/ilp"
        node.put(f"/v1/accounts/{name}", {"method": "USD@york", "token": self.token})
        node.insist("POST", f"/v1/accounts/{name}/credits", {"key": "start", "amount": "500"})
        status, found = node.api("POST", f"/v1/accounts/{name}/pointers", {"pointer": url})
        if status != 200:
            raise SetupError(f"the invoice's URL: {found}")
        self.to, self.secret = found["destination_account"], base64.b64decode(found["shared_secret"])
        self.largest, self.sequence, self.declined, self.is_closed = largest * 10**9, 0, 0, False
        self.limit = self.total = self.arrived = 0
        self._send(self.largest, 0, is_probe=True)
        if not self.arrived:
            raise SetupError("the probe did not reach the receiver")
        self.rate, self.declined = Fraction(self.arrived, self.largest), 0

    def step(self):
        """Sends one packet, and says whether there was any to send."""
        amount = 0 if self.is_closed else min(self.largest, -((self.total - self.limit) // self.rate))
        if amount > 0:
            self._send(amount, int(amount * self.rate * 99 / 100))
        return amount > 0

    def close(self) -> None:
        self._send(0, 0, is_probe=True, frame=b"\1" + octets(b"\1" + octets(b"")))

    def _send(self, amount, least, is_probe=False, frame=None):
        self.sequence += 1
        cipher, nonce = AESGCM(hmac.digest(self.secret, b"ilp_stream_encryption", "sha256")), os.urandom(12)
        frame = frame or b"\x11" + octets(varuint(1) * 2)
        plain = b"\1\x0c" + varuint(self.sequence) + varuint(least) + varuint(1) + frame
        sealed = cipher.encrypt(nonce, plain, None)
        data = nonce + sealed[-16:] + sealed[:-16]
        preimage = hmac.digest(hmac.digest(self.secret, b"ilp_stream_fulfillment", "sha256"), data, "sha256")
        expiry = time.strftime("%Y%m%d%H%M%S000", time.gmtime(time.time() + 30)).encode()
        fields = amount.to_bytes(8) + expiry + sha256(b"" if is_probe else preimage) + octets(self.to.encode())
        request = urllib.request.Request(self.url, b"\x0c" + octets(fields + octets(data)))
        request.add_header("Authorization", f"Bearer {self.token}")
        with DIRECT.open(request, timeout=40) as response:
            answer = response.read()
        fields = Reader(Reader(answer[1:]).octets())
        _ = fields.read(32) if answer[0] == FULFILL else (fields.read(3), fields.octets(), fields.octets())
        if len(data := fields.octets()) < 28:
            return
        plain = Reader(cipher.decrypt(data[:12], data[28:] + data[12:28], None)[2:])
        _, self.arrived = plain.varuint(), plain.varuint()
        self.declined += answer[0] == REJECT
        for kind, frame in [(plain.read(1)[0], Reader(plain.octets())) for _ in range(plain.varuint())]:
            self.is_closed |= kind in (0x01, 0x10)
            if kind == 0x12:
                _, limit, total = frame.varuint(), frame.varuint(), frame.varuint()
                self.limit, self.total = max(self.limit, limit), max(self.total, total)


def open_invoice(node, amount, method="USD@york"):
    """An invoice of a public account, and a way to read it again."""
    node.put("/v1/accounts/shop", {"method": method, "interledger": {"spsp": True}})
    invoice = node.api("POST", "/v1/accounts/shop/invoices", {"key": amount, "amount": amount})[1]
    return invoice["url"], lambda: node.get(f"/v1/accounts/shop/invoices/{invoice['id']}")


def wallet_behind_a_peer(net):
    """A node, and a wallet that it reaches through its peer's connector."""
    a, b = net.line(2)
    allow_loopback_pointers(a)
    need("a payment", lambda: a.pay(b.address, "1").complete)
    wallet = Wallet(net)
    connect(a, b, lambda packet: wallet.answer(packet))
    return a, wallet


def pay(node, key, account="main", **order):
    """The payment, or a refusal in the same shape."""
    status, body = node.api("POST", f"/v1/accounts/{account}/payments", {"key": key, "mode": "auto"} | order)
    return body if status < 300 else {"state": "refused", "sent": "0", "delivered": "0", "failure": body["error"]}


def told(payment):
    why = " ({code}: {message})".format(**payment["failure"]) if payment["failure"] else ""
    return f"{payment['state']}{why}, sent {payment['sent']}, delivered {payment['delivered']}"
