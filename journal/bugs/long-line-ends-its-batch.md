# A long line ended its batch

- **Found by:** Independent testing of clients and connectors.
- **Showed as:** A line of 10 KB left the 3 good lines after it unpaid and unanswered, under a 200.
- **Cause:** Once over 8 KiB of a line had come without its end, the node stopped reading the request.
- **Fix:** That line is refused at once, and the rest of it is dropped as it comes. All four kinds of batch share this.
- **Test:** `tests/bugs/clients/long-line-ends-its-batch.py`, and `no_part_of_a_skipped_line_comes_out`.
- **Cost:** None.
