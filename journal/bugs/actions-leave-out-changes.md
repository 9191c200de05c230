# The record of actions left out a discarded event, and all that a read-only token tried

- **Found by:** independent testing of the API and business features.
- **Showed as:** Neither was listed by `GET /v1/actions`.
- **Cause:** The route was among the unrecorded ones, and only a token that might make the change was recorded.
- **Fix:** That route is recorded, and so is every refusal of a token that the node knows, a body that is too large or too slow included.
- **Test:** `no_route_works_without_the_right_token` in the server's tests, and the script in `tests/bugs`.
- **Cost:** None.
