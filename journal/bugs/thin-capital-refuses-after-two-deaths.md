# On thin capital, payments were refused while the two busiest nodes were down

**Open.**

- **Found by:** Independent testing under overload.
- **Showed as:** 84 to 96% delivered on two or three cores, and all on five.
- **Cause:** Not traced. It may be a shortage of cores.
- **Fix:** None of its own. After [the change for surges](../surges.md) it delivered all on five cores, as it had before.
- **Test:** `load/thin-capital-refuses-after-two-deaths`, which is expected to fail. So is `scale/thin-capital-stays-busy --delivered`, which delivers 88.8% [for another cause](thin-capital-stays-busy.md): four in five of its late or failed payments found no live price.
- **Cost:** None.
