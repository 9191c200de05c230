# A receiver that crashed in mid-payment was paid twice

- **Found by:** Independent testing of Interledger and Open Payments.
- **Showed as:** 30 arrived for a payment of 20.
- **Cause:** A connector's F00 counted as a refusal, and any total but one that had grown enough counted as proof of it.
- **Fix:** Only listed codes are refusals, and only if a known total is unchanged. Relays keep the other Rejects, so that a broken link does not turn one into "never arrived".
- **Test:** `outside/fallen-total-is-read-as-not-arrived`, and `a_receiver_that_crashes_with_a_packet_is_not_sent_it_again`.
- **Cost:** More payments wait for the operator. See [Doubt](../doubt.md).
- **Not chosen:** Believing any unchanged total. A first packet that is taken and forgotten leaves it at zero.
