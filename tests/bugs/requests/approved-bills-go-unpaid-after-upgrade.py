"""Two bills wait as one entry at 7ee4699c, and are approved after the upgrade. The control approves them before it."""

from frame import run
from operators import Network, need, within
from outside import wallet_behind_a_peer
from releases import on_released, upgrade
from staffed import staff, waiting


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net):
        node, wallet = wallet_behind_a_peer(net)
        tom, ann = staff(node)
        for number in (1, 2):
            tom.ask("pay", wallet.open("10"), "12", "USD", "--auto", "--key", f"bills/{number}")
    if not control:
        upgrade(node)
        need("the node", node.ready)
    (entry,) = waiting(node)
    code = ann.run("approve", entry["id"]).code
    is_paid = within(20, lambda: sum(wallet.got.values()) >= 20)
    shown = node.get(f"/v1/approvals/{entry['id']}")
    return is_paid or (code != 0 and shown["state"] != "approved"), (
        f"expected 20 USD to arrive, or the approver to be told; saw {sum(wallet.got.values())} USD, exit {code}, "
        f'{len(waiting(node))} waiting, and "{shown["summary"]}" {shown["state"]}'
    )


run(case)
