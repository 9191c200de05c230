# A neighbour kept 99% of a swap by converting through an asset of its own invention

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** 300 USD brought 3 EUR on the default slippage, though the payer's trusted maker was up and priced that pair.
- **Cause:** Each conversion was vetted alone. No honest maker priced USD to XXX or XXX to EUR, so a key of the liar's, far behind an honest peer, cast that peer's vote.
- **Fix:** A route with several conversions is also vetted from its first to its last, by the same rules. That needs no backer, since no one maker need price both ends. Where none does, the liar could as well have quoted that pair directly.
- **Test:** `tests/bugs/peers/invented-asset-passes-trusted-maker.py`, and `a_chain_is_held_to_the_price_of_its_ends_and_needs_no_backer_for_them`.
- **Cost:** One more vetting for such a route. A chain that is much dearer than a direct price needs a stated minimum.
