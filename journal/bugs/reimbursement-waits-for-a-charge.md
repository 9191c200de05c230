# A delivered payment waited for its operator's charge

- **Found by:** Independent testing of the fixes to reimbursements, and the long checker.
- **Showed as:** After a lost answer the payment was `abandoned` with one packet reserved, and the connector had nothing, until the payer's operator charged it.
- **Cause:** An offer learnt nothing from its refusal, and was held to terms that had nothing to do with it. Each of these could last for ever:

  | It waited because | Now |
  |---|---|
  | It took the route that had refused it again | Routes take turns, dearer ones too |
  | A lane had room only for a part | It goes in pieces |
  | The last piece had to make up what the others lacked | A piece answers for its own part of the packet |
  | It brought 99% of the debt, but missed the payment's minimum | The minimum does not count then |
  | The makers had no room for the whole payment | Only the packet counts. This one was found by reading, and has no test |
  | It was a crumb, and rounded to nothing | Once it is overdue, dust is charged and stays listed at the last node |
  | A price that nobody confirms had moved by 1% | It goes within the payer's stated minimum, up to a tenth short, if no other maker contradicts the price |

- **Not traced:** The checker's upgrade from 4724764, on seed 2028, left 1 of 36,065 payments so, after about 180 offers at a price that did not move. The first three rows fit that.
  Another run of the unfixed program on that seed passed. Refused offers are now in the attempt log.
- **Test:** The script, and the engine's `outside::doubt::offers`.
- **Cost:** A lone maker can keep up to a tenth of a reimbursement where it could keep 1%, if the payer's minimum lets it keep as much of any packet. The lack is listed.
- **Still waits:** For a connector at its ceiling, for a last node that is down, for an answer that [an old last node lost](old-last-node-refuses-reimbursement.md), and [for a price beyond those limits](unconfirmed-price-holds-reimbursement.md).
