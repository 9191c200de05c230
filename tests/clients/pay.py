"""Pays twice under one key through the generated Python client, and reads what every route without inputs gives."""

import importlib
import inspect
import pkgutil
import sys

import tallow_client
from tallow_client.api.default import pay, payment, quote
from tallow_client.models import ApiError, NewPayment, Payment, Quote

url, token, to, amount = sys.argv[1:]
client = tallow_client.AuthenticatedClient(url, token=token, raise_on_unexpected_status=True)

quoted = quote.sync("main", client=client, to=to, amount=amount)
assert isinstance(quoted, Quote), quoted
order = NewPayment(key="python/1", to=to, amount=amount, quote=quoted.id)
for paid in [pay.sync("main", client=client, body=order) for _ in range(2)] + [
    payment.sync("main", "python/1", client=client)
]:
    assert isinstance(paid, Payment) and paid.state == "complete", paid
refusal = payment.sync("main", "unused", client=client)
assert isinstance(refusal, ApiError) and refusal.error.code == "not_found", refusal

read = 0
for found in pkgutil.walk_packages(tallow_client.__path__, "tallow_client."):
    module = importlib.import_module(found.name)
    if not hasattr(module, "sync") or module.__name__.endswith("_events"):
        continue
    needs = [it.name for it in inspect.signature(module.sync).parameters.values() if it.default is it.empty]
    inputs = ["main"] * ("account" in needs)
    if set(needs) <= {"account", "client"} and '"method": "get"' in inspect.getsource(module):
        answer = module.sync(*inputs, client=client)
        read += not isinstance(answer, ApiError)
assert read >= 20, f"only {read} routes were read"
