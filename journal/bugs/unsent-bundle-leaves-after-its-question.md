# A bundle left after its next hop had denied it

- **Found by:** Independent testing of recent fixes.
- **Showed as:** A relay lost 540 of a burst of 1,000 USD. Its packets were rejected as not arrived, and paid all the same.
- **Cause:** A relay whose hub had just vouched for its books named its held flights in `Open`, trusting that they were ahead of it in the gate. Since bundles wait for room in a line, the question could pass them.
- **Fix:** A node refuses every flight with money that could yet leave on a connection before it asks there. That rests on no order in the gate. Leaving them unnamed would not do: one that left ahead of the last page would have its answer forgotten.
- **Test:** `tests/bugs/flights/unsent-bundle-leaves-after-its-question.py`.
- **Cost:** Once after such a start, the bundles that are held at that moment get T02.
