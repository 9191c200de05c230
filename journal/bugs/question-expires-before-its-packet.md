# A restarted relay gave up a question while its packet was still alive

- **Found by:** Independent checking of a record of clients' requests.
- **Showed as:** A node and its relay were back within a second, and the receiver fulfilled 3 s later. A client that paid in 200 had 299.99, and the relay lost the difference.
- **Cause:** A question names no time, and the relay gave it 1.5 s. But a next hop that still has the first copy in flight answers only when that ends.
- **Fix:** A relay's question lives until all that was in flight before its start has expired.
- **Test:** The script, and `a_relays_question_lasts_as_long_as_the_packet_that_it_asks_about` in `blame`.
- **Cost:** A question that the next hop never answers keeps its room for up to 15 s, as any bundle may.
