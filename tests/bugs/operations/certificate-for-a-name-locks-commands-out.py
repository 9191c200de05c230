"""An authority's certificate names the API's public host, so commands on the machine, which dial loopback, refuse it.

A certificate that is not the one served must still be refused, with the cure.
"""

from firm import run
from nginx import certify
from operators import Network, within


def case(net: Network) -> tuple[bool, str, str]:
    node = net.node("a", net.hub("york", "USD:2"), "1000 USD")
    authority, key = certify(node.folder, "authority")
    signed = ["-CA", str(authority), "-CAkey", str(key), "-addext", "basicConstraints=CA:FALSE"]
    certify(node.folder, "api", *signed, "-addext", "subjectAltName=DNS:pay.example")
    node.edit_config("[api]\n", '[api]\ntls = { certificate = "api.pem", key = "api.key" }\n')
    node.stop()
    node.process = net.spawn(node.role, node.config, node.log, {})
    works = within(10, node.ready)
    other = node.run("status", "--ca", certify(node.folder, "api-2")[0])
    held = works and other.code != 0 and "--ca" in other.err
    return held, "the status, and another certificate refused", f"{node.run('status').last_line}; {other.last_line}"


run(case)
