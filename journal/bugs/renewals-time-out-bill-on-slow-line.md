# On a slow line, asking the makers again runs a bill out of time

- **Found by:** independent testing of recent fixes
- **Shows as:** Through a relay and two makers, with a round trip of 600 ms and steady prices, a bill takes about 9 s. At 29c1ea05 it took 3 to 3.6 s. With a `timeout_s` of 7, three of four failed with R00. At 840 ms it takes 14 s, up from 6. No run with two makers took over 17 s, and the default allows 30. No money is lost.
- **Cause:** The fix of [better-price-overpays-wallets-bill](better-price-overpays-wallets-bill.md), ed365365. `renew_prices` asks the makers one after another, and `renewed` is cleared after every packet. A bill that fits one packet is near its goal throughout, so each probe waits for all makers again.
- **Open:** It was found after the engine was frozen for the release, and no fix was tried. One would ask all makers at once, and skip one whose snapshot came within the last round trip.
- **Test:** `connectors/renewals-time-out-bill-on-slow-line`, which is expected to fail. In its control the round trip is 100 ms, and the order allows 30 s.
