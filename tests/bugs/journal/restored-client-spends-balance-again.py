"""After a restore, an ILP client spends a balance that the lost books had spent, before the operator has looked."""

from frame import run
from operators import Network, need
from restores import back_up_once, restore_site
from wire import Client, fulfill, plain


def case(net: Network, _control: bool) -> tuple[bool, str]:
    a = net.node("a", net.hub("york", "USD:2"), "1 USD")
    payer = Client(a, "payer", balance="100", largest_packet="100")
    shop = Client(a, "shop", lambda prepare: fulfill(prepare.data), largest_packet="100")
    back_up_once(a)
    payer.send(plain(shop.address, "60"))
    need("the shop to be paid", lambda: shop.balance() == 60)

    restore_site(a)
    early, meanwhile = payer.send(plain(shop.address, "60")), shop.balance()
    a.must("restore", "--finish")
    later = payer.send(plain(shop.address, "40"))
    return "T04" in str(early) and (meanwhile, shop.balance()) == (0, 40), (
        f"expected T04 until the restore is finished; saw {early}, and afterwards {later}"
    )


run(case)
