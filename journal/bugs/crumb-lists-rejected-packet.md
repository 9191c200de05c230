# For a billionth, a neighbour had a node list a debt for a packet that its client rejected

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** A neighbour with a bound of 20 sent 100 packets of 10, which the client rejected with F06, and "reimbursed" each with a billionth. The node listed 999.9999999 as unpaid.
- **Cause:** A client can deliver a packet and reject it, so a sender may pay for a rejected one. What its offer lacked was then listed as if the answer had been lost.
- **Fix:** The row of a rejected packet takes later pieces, and is never listed.
- **Test:** `outside::doubt::offers::a_rejected_packet_is_reimbursed_in_pieces_and_never_listed`, `peers/crumb-lists-rejected-packet`.
- **Cost:** If a price moves, a client that delivered a packet and rejected it is paid only what arrives. The row has one more field, in format 3.
