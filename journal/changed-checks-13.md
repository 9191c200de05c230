# Changed checks, from 93a30c97 on

Readers who wrote none of the changes read them. Most were on main by then. Each that was weaker was given the reader's narrowest form, unless the last column says otherwise.

| Change | Verdict | What followed |
|---|---|---|
| The witness allows extra time after a restart, and for a stranded flight | Weaker in four ways | Narrowed. One of the four was read again, and is stricter |
| The world counts a hub's meeting once committed, allows a written-off reimbursement, and loses single objects | Slightly weaker | Narrowed, and then read as stricter |
| A bill's charge is given its figure | Weaker | A bare line must take the cost or be refused |
| The world's operator always says `--all-repeated` | Weaker | **Still weaker.** The strict form, a patch in cd8109a6, fails on seed 348, which is not traced |
| The rolling restart steps its load down | Weaker | Only if the last release overloads the core too, and never past any drift. Its decay on a slightly overloaded core is [an open bug](bugs/slight-overload-decays.md), under `--decay` |
| Two scripts judge a lane's wait by its share | Weaker | Undone |
| Exact shares remove ten unit tests | Weaker | Advances, repaying an idle lender and the advance within 3 s have tests again. The last two fail with their rules taken out |
| A failed payment gains the mark of a late cancel | Stricter in one way, weaker in two | Narrowed. A cancel that got no answer still excuses any cause of failure |
| More worlds put a node back, since only 6 or 7 whole windows were repeated where 8 must be | Slightly weaker | They add only to three counts. The first 350 seeds and the floor are as before |
| Seed 552584, and the index of `shared-capital-looks-unfair`, are expected to fail | Too wide | Each was excused only in a form of its own. The index is now demanded again |

`a_business_day_ends_with_the_same_books_whatever_is_killed` failed once, when its quote came milliseconds after a start and no route was known yet. Before that quote it now waits until the node has its peers and their announcements again. A wait after every restart was read as weaker, and so was a refused cancel that still counted as asked. Both were narrowed.
