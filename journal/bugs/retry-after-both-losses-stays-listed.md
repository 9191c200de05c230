# A payout that both a node and its hub lost was made again, and stayed on the list to make good

- **Found by:** Independent testing of recent fixes.
- **Showed as:** After `accept_loss` at the node and then at the hub, a customer repeated a payout of 10, and the hub paid it again. The list still said -10, so the hub's operator took that too, and the node had 80 for 90 owed.
  A withdrawal was ordered again, though the hub's operator may have handed the money out.
- **Cause:** `end_if_made` let the retry go as a new payout when its line was lost, and nothing took that line off the loss.
- **Fix:** The retry ends as the lost line showed, and a paid transfer is then sent again like any that the hub has lost, which takes it off the list. So it ends the same whether it comes before the hub's loss or after.
- **Failed attempt:** That alone listed the sum the other way round if the books then lost the retry too. They now note the payout's second line as they did its first.
- **Test:** `settlement/retry-after-both-losses-stays-listed`, and five tests in `funding/tests/lost_books.rs`, from `p7_the_retry_of_a_payout_that_both_have_lost_takes_it_off_the_list_whenever_it_comes` on.
- **Cost:** The retry says `paid` before the hub has it again. One that comes after the sum was made good is still sent, and the sum is listed the other way round, since the list is a net figure and does not say what was made good.
