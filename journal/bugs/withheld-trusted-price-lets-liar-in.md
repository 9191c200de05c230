# A neighbour that silenced the trusted maker set the price

- **Found by:** Independent testing with a neighbour that lies.
- **Showed as:** 300 USD brought 3 EUR.
- **Cause:** A trusted maker was asked by one way, and its silence left the decision to the peers' vote.
- **Fix:** Its silence confirms nothing, unless it is known not to deal in the pair. An unconfirmed quote has it asked by up to four ways that share no node.
- **Test:** The script of the same name in `tests/bugs`, and `a_trusted_maker_that_is_silenced_does_not_leave_the_decision_to_the_peers`.
- **Cost:** While all its trusted makers for a pair are down, a node pays only with a stated minimum.
