# A mesh that nearly fills its core refuses a few payments

- **Found by:** The simulator's test of twice the load that the cores carry.
- **Showed as:** In its lighter run, 39 payments were refused or late, where none may be. It passed at aac93412, and fails at aa49ddaa.
- **Cause:** Not traced. A fix in between brought it, or drew its seed anew. The likeliest is the one that tells distance from an overload.
- **Fix:** None has been tried.
- **Test:** `twice_what_the_cores_carry_leaves_most_of_their_rate_and_ends_with_the_surge`. It keeps all its demands, and is expected to fail at this one alone.
