# One next hop with two lanes at a maker shut an honest peer's lane

- **Found by:** Independent testing as a dishonest peer.
- **Showed as:** It answered late in dollars and euros by turns. The peer was blamed for 1,497.85 of a bound of 1,500, and could neither pay nor be paid.
- **Cause:** The part of a bound that no next hop may use was kept from each pair of lanes.
- **Fix:** It is kept from all of a next hop's lanes together.
- **Test:** `peers/next-hop-with-two-lanes-shuts-peer`.
- **Cost:** A relay looks through the next hop's lanes for each bundle.
