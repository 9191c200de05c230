"""An operator's compliance service, which releases or returns what arrives for a screened account."""

import asyncio
import random

from machine import Machine
from plan import SCREENED, Node
from record import Event
from web import RETRY_S, call, get, insist, path_of

REVIEW_EVERY_S = 1
RELEASE, RETURN = "release", "return"
# Sometimes two of the staff disagree, and ask at once.
DECISIONS = {(RELEASE,): 4, (RETURN,): 4, (RELEASE, RETURN): 1, (RETURN, RELEASE): 1}


async def screen(node: Node) -> None:
    await insist(node, f"PUT {path_of(SCREENED)}/screening", {"screened": True})


async def review(machine: Machine, node: Node) -> None:
    seen = {event["id"] for event in machine.record.earlier_of("held")}
    while True:
        await asyncio.sleep(REVIEW_EVERY_S)
        reviews = (await get(node, "/v1/reviews"))["reviews"]
        await asyncio.gather(*(_decide(machine, node, review, review["id"] not in seen) for review in reviews))
        seen.update(review["id"] for review in reviews)


async def _decide(machine: Machine, node: Node, review: Event, is_new: bool) -> None:
    name, rng = review["id"], random.Random(review["id"])
    if review["account"] != SCREENED:
        machine.record.add("unscreened", node=node.name, review=review)
        # The release is refused until the account has opened again.
        await call(node, f"POST {path_of(review['account'])}/reviews/{name}/{RELEASE}")
        return
    if is_new:
        reply = await call(node, f"GET {path_of(SCREENED)}/receipts/{name}", holder=SCREENED)
        machine.record.add("held", node=node.name, id=name, state=review["state"], has_receipt=reply.status == 200)
        await machine.record.sync()

    async def ask(decision: str) -> None:
        wait = "?wait_s=1" if decision == RETURN else ""
        reply = await call(node, f"POST {path_of(SCREENED)}/reviews/{name}/{decision}{wait}")
        if reply.status in (200, 202):
            machine.record.add("decision", node=node.name, id=name, decision=decision, review=reply.json())

    await asyncio.gather(*map(ask, rng.choices(list(DECISIONS), list(DECISIONS.values()))[0]))


async def wait_until_decided(node: Node) -> None:
    while (await get(node, "/v1/reviews"))["reviews"]:
        await asyncio.sleep(RETRY_S)
