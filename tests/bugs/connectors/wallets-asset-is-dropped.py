"""The asset that Open Payments names is thrown away, and only the STREAM reply's word is used.

First the receiver names no asset, which RFC 29 allows and @interledger/stream-receiver does by default: it cannot be
paid. Then an incoming payment is for 1,000 KES while its receiver counts in USD: the node pays 1,000 USD.
With --control the receiver names the same asset as its wallet.
"""

from decimal import Decimal

from outside import CONTROL, pay, run, told, wallet_behind_a_peer


def case(net):
    node, wallet = wallet_behind_a_peer(net)
    wallet.names_asset = CONTROL
    silent = pay(node, "silent", to=wallet.open("12.34"), amount="20")
    wallet.names_asset, wallet.money["assetCode"] = True, "USD" if CONTROL else "KES"
    other = pay(node, "other", to=wallet.open("1000"), amount="1500")
    held = silent["state"] == "complete" and (CONTROL or Decimal(other["sent"]) == 0)
    seen = (
        f"naming none: {told(silent)}; due in {wallet.money['assetCode']}: {told(other)} {other.get('outside_asset')}"
    )
    return held, "12.34 paid in the wallet's asset, and nothing sent where the two assets differ", seen


run(case)
