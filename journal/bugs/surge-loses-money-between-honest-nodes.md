# A surge made honest nodes lose money to each other

- **Found by:** Independent testing under overload.
- **Showed as:** 80 nodes on one core lost 1,569 to 4,899 USD to late Fulfills in a surge of 10 s.
- **Cause:** The node's window took the surge's queue for its usual delay. Its target rose from 0.28 s to 3 s, relays starved, and flights took longer than their deadlines.
- **Fix:** On a full machine, payments can raise the usual delay only to 0.25 s. Distance comes from the links' least Ping times, and a quiet node's burst waits for the window. [Surges](../surges.md) has the options and wrong guesses.
- **Test:** `load/surge-loses-money-between-honest-nodes`, and `a_queue_never_becomes_the_usual_delay_however_mild_or_early_the_surge`.
- **Cost:** A full machine says `busy` sooner, above all if far receivers lie behind near peers. A new connection sends eight Pings.
