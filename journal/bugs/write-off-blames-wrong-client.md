# A write-off put a loss on the wrong client

- **Found by:** Independent testing of Interledger and Open Payments.
- **Showed as:** A client whose packets were all rejected had 20 of its 40 shown as `lost`.
- **Cause:** A write-off dealt the lane's loss out to overdue flights by their random ids, and ended them.
- **Fix:** Only a Fulfill makes a flight lost. A write-off ends none, and what it covers beyond `lost` is used up by late Fulfills. After a closing, a guess shows apart, as `unanswered`.
- **Test:** `flights/write-off-blames-wrong-client`, and `a_write_off_ends_no_flight_and_only_the_fulfilled_one_is_lost`.
- **Cost:** One more counter for each lane and account. Money stays reserved until the hop answers or its lane closes.
