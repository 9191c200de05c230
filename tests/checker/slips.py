"""The trial of an operator's slips. Each is noted with what is due and what happened."""

import signal

from machine import Machine
from plan import Node
from record import Event
from web import call, get, insist

ACCOUNT_PATH = "/v1/accounts/leaver"
BALANCE = 7
REFUSED, DONE = "refused", "done"


class Slips:
    def __init__(self, machine: Machine, node: Node) -> None:
        self._machine, self._node = machine, node
        self._notes: list[Event] = []

    async def run(self) -> None:
        await self._bad_requests()
        await self._closed_account()
        await self._edited_file()
        self._machine.record.add("slips", notes=self._notes)

    def _note(self, what: str, due: object, got: object) -> None:
        self._notes.append({"what": what, "due": due, "got": got})

    async def _try(self, what: str, due: str, request: str, body: object = b"") -> None:
        status = (await call(self._node, request, body, patience=30)).status
        self._note(what, due, {2: DONE, 4: REFUSED}.get(status // 100, f"status {status}"))

    async def _bad_requests(self) -> None:
        terms, credits = {"method": self._node.home}, f"POST {ACCOUNT_PATH}/credits"
        await insist(self._node, f"PUT {ACCOUNT_PATH}", terms)
        credit = {"key": "once", "amount": str(BALANCE)}
        await self._try("a credit in a method that no hub keeps", REFUSED, credits, credit | {"method": "USB@york"})
        await self._try("a credit with a misspelt field", REFUSED, credits, credit | {"metod": "EUR@york"})
        await self._try("a credit with ten decimals", REFUSED, credits, credit | {"amount": "1.0000000001"})
        await self._try("the credit put right, under the same key", DONE, credits, credit)
        await self._try("that credit again", DONE, credits, credit)
        url = {"url": f"http://name:word@127.0.0.1:{self._machine.plan.sink_ports[0]}/"}
        await self._try("a URL with a password", REFUSED, f"PUT {ACCOUNT_PATH}", terms | {"interledger": url})
        await self._try("a fee over 10%", REFUSED, "PUT /v1/fee", {"fee_ppm": 100_001})

    async def _closed_account(self) -> None:
        terms = {"method": self._node.home}
        await self._try("closing an account", DONE, f"DELETE {ACCOUNT_PATH}")
        await self._try("closing it again", DONE, f"DELETE {ACCOUNT_PATH}")
        await self._crash()
        await self._try("a new account under its name", REFUSED, f"PUT {ACCOUNT_PATH}", terms)
        await self._try("reopening it", DONE, f"PUT {ACCOUNT_PATH}", terms | {"reopen": True})
        balances = (await get(self._node, ACCOUNT_PATH))["balances"]
        self._note("its balances", [BALANCE], [float(row["balance"]) for row in balances])

    async def _edited_file(self) -> None:
        """Lowers a lane's hold limit by command, then edits the same lane's cap in a file of settings."""
        node, processes = self._node, self._machine.processes
        peer, method = node.lanes[0]
        hold, cap = node.limits(peer, method)
        lowered = await self._lane() | {"hold": hold / 2}
        await insist(node, f"PUT /v1/peers/{peer.name}/lanes/{method}", lowered)
        settings = await insist(node, "GET /v1/settings/file", b"")
        settings["node"]["peers"][peer.name]["lanes"][method]["cap"] = str(cap / 2)
        await insist(node, "PUT /v1/settings/file", settings)
        self._note("an edited cap", float(cap / 2), float((await self._lane())["cap"]))
        # The config still has the first limits, as one of an earlier release would.
        processes.send(node, signal.SIGHUP)
        self._note("a lowered hold, after an edit", float(hold / 2), float((await self._lane())["hold"]))
        await self._crash()
        self._note("a lowered hold, after a crash", float(hold / 2), float((await self._lane())["hold"]))

    async def _lane(self) -> Event:
        peer, method = self._node.lanes[0]
        return dict((await get(self._node, "/v1/settings"))["peers"][peer.name]["lanes"][method])

    async def _crash(self) -> None:
        await self._machine.processes.stop(self._node)
        self._machine.processes.start(self._node)
        await get(self._node, "/v1/status")
