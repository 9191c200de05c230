"""A maker sells 900 EUR. A restore then loses its customer's receipt of 900 EUR, which must not count as buying them back.

In the control the backup has the receipt.
"""

from frame import run
from operators import Network, need
from restores import back_up_once, has_hub, restore_site


def case(net: Network, control: bool) -> tuple[bool, str]:
    way = net.corridor("5000 USD", "5000 EUR", '{"EUR": "1"}', position_limits={"USD": "50000", "EUR": "1000"})
    maker, payer = way.maker, way.receiver
    shop = maker.open_account("shop", "EUR")
    need("the first swap", lambda: way.pay("900").complete, 0)
    back_up_once(maker)
    need("the receipt", lambda: payer.pay(shop, "900").complete, 0)
    need("its capture", lambda: float(maker.lane(payer)["counters"]["hold_in"]["captured"]) >= 900, 90)
    if control:
        back_up_once(maker)
    restore_site(maker)
    need("the hub", lambda: has_hub(maker))
    maker.add_config(f'[feed]\nsource = "{way.feed.file.name}"\nevery_ms = 200')
    maker.must("reload")
    maker.must("peer", "claim", "receiver", payer.lane(maker)["counters"]["owed"], "EUR", "--key", "restore-1")
    if not control:
        maker.must("deposit", "900", "EUR", "--account", "shop")
    maker.must("restore", "--finish")
    need("a quote", lambda: way.quote("10"))
    second = way.pay("900")
    return not second.complete, f"expected the limit of 1,000 EUR to stop a second swap of 900; saw {second}"


run(case)
