# A maker counted as room by a way through another maker's conversion

- **Found by:** [The random world](../random-world.md).
- **Showed as:** A payment of 4,000 in pieces ended `partial` at 624. One maker had room for 300, and the other had no lane in the receiver's method.
- **Cause:** The second maker's way to the receiver could convert twice more, and the last conversion was the first maker's.
- **Fix:** A leg that begins in the method in which it meets the maker passes no conversion.
- **Test:** The script `limits` of the world, in about one seed of 200.
- **Cost:** Such a detour no longer counts as room, even where it has some.
- **Left:** On a route that needs several conversions, a leg may still pass a maker that lacks room.
