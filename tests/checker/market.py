"""The makers' feed. Its jumps and stalls follow the wall clock, so all machines share them."""

import asyncio
import random
import time
from decimal import Decimal

from machine import Machine
from plan import USD_PRICE, Node, asset_of
from web import call

MOVING = "KES@nairobi"
READING_S = 0.4
JUMP_EVERY_S = 5
LARGEST_JUMP_PPM = 8_000
STALL_EVERY_S, STALL_S = 20, 4


def true_prices(seed: int, now: float) -> dict[str, Decimal]:
    """The dollar price of each method. Only the shilling moves."""
    rng = random.Random(f"{seed} market {now // JUMP_EVERY_S}")
    move = Decimal(rng.randint(-LARGEST_JUMP_PPM, LARGEST_JUMP_PPM)) / 1_000_000
    return USD_PRICE | {MOVING: USD_PRICE[MOVING] * (1 + move)}


class Market:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self.stalling = False
        # What a lying maker multiplies the shilling's price by.
        self.lies: dict[Node, Decimal] = {}

    async def feed(self, maker: Node) -> None:
        while True:
            await asyncio.sleep(READING_S)
            now = time.time()
            if self.stalling and now % STALL_EVERY_S < STALL_S:
                continue
            prices = true_prices(self._machine.plan.seed, now)
            prices[MOVING] *= self.lies.get(maker, 1)
            self._machine.record.add("reading", t=now, prices=prices)
            by_asset = {asset_of(method): price for method, price in prices.items()}
            reading = {"read_at": int(now * 1000), "prices": by_asset}
            await call(maker, "POST /v1/feed", reading)
