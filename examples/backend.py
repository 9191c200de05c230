"""A remittance firm's backend, on the client that is generated from /v1/openapi.json. See docs/guides/remittances.md.

    backend.py send KEY ADDRESS AMOUNT NAME WALLET   check the payee, disclose a firm price, pay, and follow it
    backend.py pay-out                               answer checks, and pay out or return what arrives

TALLOW_URL, TALLOW_ACCOUNT and TALLOW_TOKEN name the firm's node and its account there.
"""

import json
import os
import sys
import threading
import time
from pathlib import Path
from types import ModuleType
from typing import Any

import httpx
from tallow_client import AuthenticatedClient, models
from tallow_client.api.default import (
    answer_check,
    open_checks,
    paid_out,
    pay,
    payment,
    quote_firm,
    remittances,
    returned,
    take,
)

ACCOUNT = os.environ["TALLOW_ACCOUNT"]
NODE = AuthenticatedClient(os.environ["TALLOW_URL"], token=os.environ["TALLOW_TOKEN"], timeout=httpx.Timeout(60))
UNFINISHED = ("pending", "complete", "waiting", "taken", "returning")
# These stand in for a mobile-money operator.
HOLDERS, CLOSED = {"+254700000001": "Bruno Otieno", "+254700000002": "Juma Kamau"}, {"+254700000002"}


def call(route: ModuleType, *path: str, **fields: Any) -> Any:
    """Every request here is safe to repeat, so it is repeated until the node has answered or refused it."""
    while True:
        try:
            answer = route.sync_detailed(ACCOUNT, *path, client=NODE, **fields)
            if answer.status_code < 500 and answer.status_code != 429:
                return answer.parsed
        except httpx.TransportError:
            pass
        time.sleep(0.2)


def must(answer: Any) -> Any:
    is_refusal = isinstance(answer, models.ApiError | models.Conflict)
    return sys.exit(f"Refused: {answer.error.message}") if is_refusal else answer


def order(key: str, to: str, amount: str, name: str, wallet: str) -> None:
    terms = {"key": key, "to": to, "amount": amount, "payee": models.PayeeDetails(name=name, account=wallet)}
    quote = must(call(quote_firm, body=models.NewFirmQuote(**terms, expires_in_s=300)))
    print(f"The payee's check says {quote.check.result}", quote.check.name or "")
    if input(f"Pay {quote.amount}, with a fee of {quote.fee}, for exactly {quote.delivered}?\n") != "yes":
        sys.exit("Nothing was paid. The quote frees its money when it expires")
    must(call(pay, body=models.NewPayment(**terms, quote=quote.id, timeout_s=300)))


def send(key: str, to: str, amount: str, name: str, wallet: str) -> None:
    # A run before this one may have paid it, and crashed.
    if isinstance(earlier := call(payment, key), models.Payment):
        print(f"Nothing new is paid: {key} is already a payment of {earlier.order.amount} to {earlier.order.to}")
    else:
        order(key, to, amount, name, wallet)
    while (fate := fate_of(sent := must(call(payment, key)))) in UNFINISHED:
        time.sleep(0.2)
    for attempt in sent.attempt_log or []:
        print(" > ".join(hop.node for hop in attempt.route), attempt.code or f"delivered in {attempt.took_ms} ms")
    if sent.status:
        Path(f"receipt-{sent.id}.json").write_text(json.dumps(sent.status.receipt.to_dict()))
    print(fate, f"with {sent.return_.restored} back" if sent.return_ else f"with {sent.delivered} delivered")


def fate_of(sent: models.Payment) -> str:
    return sent.status.state if sent.status else sent.state


def answer_checks() -> None:
    while True:
        for check in must(call(open_checks, wait_s=30)).checks:
            call(answer_check, check.id, body=models.Finding(name=HOLDERS.get(check.payee.account)))


def pay_out() -> None:
    threading.Thread(target=answer_checks, daemon=True).start()
    while True:
        # What this worker had taken before a crash is still listed, and its key takes it again.
        for it in must(call(remittances)).reviews:
            if it.state == "returning":
                continue
            if not it.payee or it.payee.account not in HOLDERS.keys() - CLOSED:
                call(returned, it.id, body=models.NotPaidOut(reason="there is no such open wallet"))
            elif isinstance(call(take, it.id, body=models.Taking(key="worker-1")), models.Review):
                must(call(paid_out, it.id, body=models.PaidOut(reference=hand_over(it))))
        time.sleep(0.2)


def hand_over(it: models.Review) -> str:
    """Gives the payout's reference. A real one names `it.id` as its own idempotency key."""
    print(f"Paid {it.amount} to {it.payee.account}", flush=True)
    return f"MP-{it.id[:8]}"


{"send": send, "pay-out": pay_out}[sys.argv[1]](*sys.argv[2:])
