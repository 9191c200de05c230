"""`GET /v1/books?until=1` gives today's books, and `payment KEY --accept 1 --cover` drops `--cover`.

Every route of a node is given a query that it does not know, and every body's schema must refuse an
unknown field. With --control the routes get no query.
"""

import re
from typing import Any

from firm import CONTROL, run
from operators import Network

# Other people's wallets ask these.
POINTERS = {"/pay/{account}", "/.well-known/pay"}
VALUES = {"account": "main", "id": "0" * 32, "method": "USD@york", "day": "2027-01-01", "hub": "york"}
LINES = [
    "payment k --accept 1 --cover",
    "payment k --refresh --write-off",
    "payment k --cancel --charge",
    "quote --withdraw k --unfunded",
    "pay --file rows.csv --payee-account 0700",
    "route add g.acme --connector main --method USD@york",
]


def is_open(schema: Any, schemas: Any) -> bool:
    schema = schemas[schema["$ref"].split("/")[-1]] if "$ref" in schema else schema
    return "properties" in schema and schema.get("additionalProperties") is not False


def case(net: Network) -> tuple[bool, str, str]:
    a = net.node("a", net.hub("york", "USD:2"), "100 USD")
    document, ignored = a.get("/v1/openapi.json"), []
    for path, item in document["paths"].items():
        url = re.sub(r"{(\w+)}", lambda name: VALUES.get(name[1], "x"), path)
        for verb, operation in item.items():
            bodies = operation.get("requestBody", {}).get("content", {}).values()
            if any(is_open(body.get("schema", {}), document["components"]["schemas"]) for body in bodies):
                ignored.append(f"a field of {verb} {path}")
            if not CONTROL and path not in POINTERS:
                status, answer = a.request(verb.upper(), f"{url}?unheard_of=1", None)
                if status != 400 or not re.search(b"unheard_of|no query", answer):
                    ignored.append(f"{verb} {path}: {status} {answer[:80]!r}")
    ignored += [line for line in LINES if not CONTROL and a.run(*line.split()).code != 2]
    return not ignored, "each to be refused", f"{len(ignored)} ignored: {ignored}"


run(case)
