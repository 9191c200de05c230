# An outside receiver was paid twice when a relay paused for just under a packet's life

- **Found by:** independent testing of the connectors.
- **Showed as:** The relay's R00 was lost with its connection. It refused the repeat with R02, and the sender paid again without asking for the total.
- **Cause:** A Reject of one copy was taken for all copies.
- **Fix:** A node that has sent a bundle again turns any Reject of it but the receiver's F99 into R00.
- **Test:** `outside::doubt::a_relay_that_wakes_just_before_the_expiry_does_not_say_that_nothing_arrived`.
- **Cost:** After a reconnection some refusals show as R00, and an outside payment then waits for the expiry before it sends again.
