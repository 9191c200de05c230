# A remittance that its receiver lost before telling a status never ended

- **Found by:** A record of clients' requests: 31 remittances in 63 restores.
- **Showed as:** Each cancel got 202. No clerk saw the remittance, and no review opened.
- **Cause:** A restored receiver acted only on a status that it had signed, and it holds the first one back for 500 ms.
- **Fix:** The reply that says that all has arrived carries a seal on the id, the sender, the address, the amount and the payee. The sender keeps it until it has a status, and shows it in its place.
- **Not taken:** To send `waiting` at once only narrows the gap, and costs a signature and a note for each remittance. To keep the seal with the cover would lose it after a day, and uncovered payments have no such entry.
- **Cost:** One HMAC, 18 bytes in the Fulfill, and 16 in the sender's first row of the payment.
- **Limits:** The sender must cancel or refresh. A hop that cuts the Fulfill's data cuts the seal too. Release 0.5 neither gives nor keeps one.
- **Test:** `restores/remittance-lost-before-its-status-never-ends`, and `lost_remittances.rs` in the random world.
