# A node that was put back to a snapshot did not halt if it had lost only its ILP clients' packets

- **Found by:** Independent testing against a record of clients' requests.
- **Showed as:** One client paid another at the same node 400 in packets. The snapshot was put back 20 s later, with the hub up throughout, and the same 400 were spent again.
- **Cause:** Only new history was [followed by a numbered batch](snapshot-pays-again.md), and packets write none for a minute. Nor does a payment until it ends.
- **Fix:** Any change of a customer's balance is followed by one too.
- **Test:** `journal/snapshot-forgets-clients-packets`, and `p7_so_it_does_if_only_balances_had_moved_as_by_a_clients_packets` in `crates/engine/src/funding/tests`.
- **Cost:** Up to two more commits a second, at the node and at each hub, while only such packets flow.
