# A client stalled a node with packets that failed together, and was paid without being charged

- **Found by:** independent testing as a dishonest peer.
- **Showed as:** A client sent itself 42,000 packets of a billionth with one expiry. The node stood still for 3 to 4 s, so the Fulfills of the client's real 400 left too late. It had 400 at each node, with no fault. The same number of T00 Rejects held up a neighbour's payment for 3.7 s. 4724764 lists nothing, and held.
- **Cause:** Each such packet is listed as unpaid, which takes several look-ups and rows. One round listed all that were due, and every commit waited behind it. Clients' answers also shared one line to the logic, ahead of all other requests.
- **Fix:** A packet that is to be listed stays in flight until its turn. A round lists at most 128, and once commits lag it waits for the last round's. Each sender at each client has a line, and the lines take turns. So do the lines of clients' answers, and other requests pass between them.
- **Test:** `bursts::a_burst_is_listed_over_many_rounds_and_another_senders_packet_does_not_wait_for_it`, `one_clients_burst_of_answers_holds_up_neither_anothers_answer_nor_its_request`, `peers/mass-expiry-makes-fulfill-late` and its `-own-node`.
- **Cost:** The Rejects of such a burst are spread over the time that listing it takes, so the last can come seconds after their expiry. A crash meanwhile counts the rest as lost in an outage.
