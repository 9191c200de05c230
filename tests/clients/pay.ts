// Pays twice under one key through the generated TypeScript types, which the compiler holds it to.

import createClient from "openapi-fetch";
import type { components, paths } from "./schema.js";

declare const process: { argv: string[] };

const [baseUrl, token, to, amount] = process.argv.slice(2);
const client = createClient<paths>({ baseUrl, headers: { authorization: `Bearer ${token}` } });
const path = { account: "main" };

const quote = await client.GET("/v1/accounts/{account}/quote", { params: { path, query: { to, amount } } });
if (!quote.data) throw new Error(quote.error.error.message);
const body = { key: "typescript/1", to, amount, quote: quote.data.id };
for (let count = 0; count < 2; count++) {
  const { data, error } = await client.POST("/v1/accounts/{account}/payments", { params: { path }, body });
  if (data?.state !== "complete") throw new Error(JSON.stringify(data ?? error));
}

/** An event's `type` says what its `data` is. */
export const arrived = (event: components["schemas"]["Event"]): string | undefined =>
  event.type === "payment_received" ? event.data.delivered : undefined;
