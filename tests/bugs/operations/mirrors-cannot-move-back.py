"""Both mirrors are moved by command. Later all is stopped, they move back, and the config is edited to say so.

The control moves them to a third address in the same way.
"""

from journal_rig import Site, endpoints, run
from operators import HOST, need, within


def move(mirror, port):
    mirror.kill()
    mirror.config.write_text(mirror.config.read_text().replace(f"{HOST}:{mirror.port}", f"{HOST}:{port}"))
    mirror.port = port
    mirror.start()


def case(net, control):
    site = Site(net, net.hub("york", "USD:2")).start(60)
    node, first = site.primary, [mirror.port for mirror in site.mirrors]
    for mirror in site.mirrors:
        move(mirror, net.ports())
        net.must("mirrors", "add", f"{mirror.key}@{HOST}:{mirror.port}", "--config", node.config)
        need("all to be caught up", node.is_mirrored, 60)
    need("a credit", lambda: node.credit("700", key="first"))
    node.kill()
    for mirror, port in zip(site.mirrors, first, strict=True):
        move(mirror, net.ports() if control else port)
    node.set("mirrors", endpoints(site.mirrors))
    node.start()
    serves = within(20, lambda: node.credit(key="second"))
    if not serves:
        for command in (
            ("mirrors", "add", f"{site.mirrors[0].key}@{HOST}:{first[0]}"),
            ("mirrors", "apply"),
            ("reload",),
            ("vouch",),
        ):
            said = node.run(*command)
            print(*command[:2], said.code, said.last_line)
        node.kill()
        node.start()
        serves = within(20, lambda: node.credit(key="second"))
    seen = "a credit" if serves else f"none in two starts of 20 s: {node.api('GET', '/ready')}"
    return not serves, f"expected a credit, with both mirrors up at the config's addresses; saw {seen}"


run(case)
