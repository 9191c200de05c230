"""The backup has 30 of a swap of 100 to a shop at the same node, which completes in the lost window. Its repeat is listed.

The operator charges it with `payment KEY --abandon --charge`. What the payer is charged must reach the shop, or the command must refuse.
In the control the charge is `restore --charge`.
"""

from at_home import listed_keys, restore_beside, shop_in_euros
from firm import must, open_account
from frame import run
from operators import Network, need, within
from restores import back_up_once
from unbacked import decide_all

AMINA = "/v1/accounts/amina/payments"


def case(net: Network, control: bool) -> tuple[bool, str]:
    way, shop = shop_in_euros(net)
    a = way.sender
    open_account(a, "amina", "100")

    def set_ceiling(ceiling: str) -> None:
        must(a, "PUT", "/v1/accounts/shop", {"method": "EUR@york", "ceiling": ceiling})

    set_ceiling("30")
    order = {"key": "k", "to": shop, "amount": "100", "minimum": "98", "mode": "auto", "timeout_s": 60}
    must(a, "POST", f"{AMINA}?wait_s=2", order)
    need("a part", lambda: a.balance("shop") > 0)
    back_up_once(a)
    set_ceiling("1000")
    need("the whole", lambda: must(a, "POST", AMINA, order)["state"] == "complete")
    restore_beside(a, way.maker)
    set_ceiling("1000")
    must(a, "POST", f"{AMINA}?wait_s=0", order)
    a.must("restore", "--finish")
    need("the listing", lambda: listed_keys(a) == ["k"])
    said = (
        decide_all(a, "--charge") if control else a.run("payment", "k", "--account", "amina", "--abandon", "--charge")
    )
    held = within(10, lambda: a.balance("shop") >= 98) or listed_keys(a) == ["k"]
    return held, (
        f"expected the shop to have at least 98; it has {a.balance('shop')}, the payer has {a.balance('amina')} of 100 left, "
        f"the payment is {a.get(f'{AMINA}/k')['state']}, the command exited with {said.code}, and listed are {listed_keys(a)}"
    )


run(case)
