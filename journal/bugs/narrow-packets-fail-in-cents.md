# A passing lack of room failed a payment to a receiver that counts in cents

- **Found by:** A lead from independent testing, and a sweep of amounts, packet sizes and fees in the engine's rig.
- **Showed as:** After three T04s, 4.33 in packets of 0.03 failed with F04.
- **Cause:** Each T04 halved the packet, until rounding took too much of it. The receiver's refusal of that was final.
- **Fix:** If a narrowed packet falls short, the next has its full size again.
- **Test:** `outside::doubt::cents::packets_that_a_lack_of_room_made_too_small_grow_again`.
- **Cost:** Such a payment goes on until its timeout while only packets that are too small pass.
- **Not covered:** Behind a connector with a fee of its own, each packet loses up to a cent. If that is more than the slippage, as for packets under 1.00 at 1%, the payment fails with F04. An exact amount or a lower minimum passes.
