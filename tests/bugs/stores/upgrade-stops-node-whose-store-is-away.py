"""Under 7ee4699c a payment is rejected, asked for again and paid. Its row moves to the store, which is away at the upgrade.

The node must start and take new payments. In the control the payment is approved the first time.
"""

from frame import run
from operators import Network, need, within
from releases import on_released, upgrade
from retained import move_history
from staffed import staff


def case(net: Network, control: bool) -> tuple[bool, str]:
    with on_released(net):
        a = net.node("a", net.hub("york", "USD:2"), "1000 USD")
        order = ("pay", a.open_account("shop", "USD"), "1", "USD", "--key", "bill")
        tom, ann = staff(a)
        if not control:
            ann.expect(0, "reject", tom.ask(*order))
        ann.expect(0, "approve", tom.ask(*order))
        need("the payment", lambda: a.balance("shop") == 1)
        ann.expect(0, "approve", a.run("policy", "off").last_line.split()[-1])
        store, filler = move_history(a)
    store.rename(net.folder / "away")
    upgrade(a)
    exits = []
    for _ in range(3):
        if within(10, lambda: a.run("pay", filler, "0.01", "USD", "--key", "after").code == 0):
            break
        exits.append(a.process.poll())
        last = a.log.read_text().splitlines()[-1]
        a.stop()
        a.launch()
    return not exits, f"expected a payment at the first start; saw {f'the exits {exits}: {last}' if exits else 'it'}"


run(case)
