# On thin capital, payments were refused while the two busiest nodes were down

**Open.**

- **Found by:** Independent testing under overload.
- **Showed as:** 84 to 96% delivered on two or three cores, and all on five.
- **Cause:** On real processes it was not traced, and may be a shortage of cores. The simulated case has [another cause](thin-capital-stays-busy.md): the kill leaves one maker of three, whom no node trusts and no other maker can confirm. Payments with slippage wait, and `busy` follows once their queues are full.
- **Evidence:** Of 57,069 simulated payments, 34,660 were late or failed. With ten times the capital 34,121 were, and with six makers and the same thin capital none was. Of the 34,660, 26,531 gave "no live price" as their cause and 1,305 the lack of a second maker. The first is also what a failed fetch from a dead maker says, so it probably hides the second.
- **Fix:** None was built. To deliver the simulated case a node would have to swap by slippage on one untrusted maker's word, which it promises not to do. After [the change for surges](../surges.md) the real case delivered all on five cores, as it had before.
- **Test:** `load/thin-capital-refuses-after-two-deaths` and `scale/thin-capital-stays-busy --delivered`, which delivers 88%. Both are expected to fail.
- **Cost:** None.
