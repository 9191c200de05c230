# A repeated refund said that nothing had arrived

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A refund of which 1,999 of 3,000 USD had arrived exited with 3 when it was run again as advised.
- **Cause:** The command judged only the latest try.
- **Fix:** `refund` and `review return` add up all the tries, and say the sum. If any has sent money and the rest has not gone, they exit with 5, also where the node refuses a new try. The API still answers with one try, which is a payment with a key of its own.
- **Test:** `tests/bugs/clients/repeated-refund-says-nothing-arrived.py`.
- **Cost:** One lookup for each try.
