"""deploy/nginx.conf, with a certificate of the operator's own, carries commands, BTP and wallets on both IP versions."""

import json
import ssl
from http.client import HTTPSConnection

import nginx
from firm import run
from operators import HOST, Network

WEBSOCKET = {"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13"}


def case(net: Network) -> tuple[bool, str, str]:
    a, b = net.line(2)
    a.put("/v1/accounts/shop", {"method": "USD@york", "interledger": {"spsp": True}})
    port, certificate = nginx.shipped(a)
    access = ["--token", nginx.api_of(a)["admin_token"], "--ca", str(certificate)]
    urls = [f"https://{host}:{port}" for host in (HOST, "[::1]")]
    codes = [net.run("pay", b.address, "5", "USD", "--api", url, *access).code for url in urls]

    line = HTTPSConnection(HOST, port, timeout=10, context=ssl.create_default_context(cafile=certificate))
    line.request("GET", "/pay/shop", headers={"Accept": "application/json"})
    wallet = json.load(line.getresponse())["id"]
    line.request("GET", "/v1/accounts/shop/btp", headers=WEBSOCKET | {"Sec-WebSocket-Key": "A" * 22 + "=="})
    seen = (codes, wallet, line.getresponse().status)
    expected = ([0, 0], f"{urls[0]}/pay/shop", 101)
    return seen == expected, str(expected), str(seen)


run(case)
