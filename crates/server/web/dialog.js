// The one dialog. The browser keeps the keyboard inside it, closes it on Escape, and gives the focus back.

import { explain, refreshNow, refuseAmbiguous, Refused } from "./client.js";
import { byId, el, elWith, show } from "./dom.js";

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {{ name: string, label: string, value: string, isOptional?: boolean }} Field */

const dialog = /** @type {HTMLDialogElement} */ (byId("dialog"));

/** The node has begun a change, and says that it has not ended. */
export class Unfinished extends Error {}

/** @param {string} title @param {Child[]} content @param {HTMLElement} [action] */
function open(title, content, action) {
  const close = elWith("button", { type: "button" }, action ? "Cancel" : "Close");
  const form = el(
    "form",
    elWith("h2", { id: "dialog-title" }, title),
    content,
    el("div.buttons", close, action),
  );
  close.addEventListener("click", () => dialog.close());
  dialog.replaceChildren(form);
  dialog.showModal();
  return /** @type {HTMLFormElement} */ (form);
}

/** @param {string} title @param {Child[]} content */
export const inform = (title, ...content) => void open(title, content);

/**
 * Nothing changes until its button is pressed. It stays open until the node has confirmed the change.
 * @param {{ title: string, text: string, verb: string, fields?: Field[] }} question
 * @param {(edits: Record<string, string>) => Promise<unknown>} change Gets the fields that were edited. It must be safe to repeat.
 */
export function ask({ title, text, verb, fields = [] }, change) {
  const inputs = fields.map(({ name, label, value, isOptional }) =>
    el(
      "label",
      label,
      elWith("input", { name, value, inputmode: "decimal", autocomplete: "off", required: !isOptional }),
    ),
  );
  const complaint = elWith("p.bad", { role: "alert" });
  const form = open(title, [el("p", text), ...inputs, complaint], el("button.primary", verb));
  let [isSending, isInDoubt] = [false, false];
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (isSending) return;
    isSending = true;
    const typed = fields.map(({ name }) => [name, String(new FormData(form).get(name)).trim()]);
    try {
      const edits = typed.filter(([, value], index) => value !== fields[index].value);
      edits.forEach(([, value]) => refuseAmbiguous(value));
      await change(Object.fromEntries(edits));
      if (form.isConnected) dialog.close();
    } catch (error) {
      // A refusal says nothing of an earlier try whose answer was lost.
      isInDoubt ||= !(error instanceof Refused && error.status < 500);
      const cause = explain(error).replace(/ at line \d+ column \d+$/, "");
      const outcome = isInDoubt ? "It may have been done, and is safe to repeat" : "Nothing was changed";
      show(complaint, error instanceof Unfinished ? error.message : `${outcome}: ${cause}.`);
    }
    isSending = false;
    refreshNow();
  });
}
