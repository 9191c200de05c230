# Routes that take no body ignored one

- **Found by:** independent testing of the business features
- **Showed as:** A refund "of 5" refunded all 60, and a return "to" an address went to the payer.
- **Cause:** A handler that declares no body or query never looks at one.
- **Fix:** One layer refuses a body or a query that the route's OpenAPI description does not list, on every route that changes something. An empty body, `null` and `{}` pass.
- **Test:** `a_body_or_a_query_that_a_route_would_not_read_is_refused`
- **Cost:** A client that sends such a body now gets 400.
