// The one dialog. The browser keeps the keyboard inside it, closes it on Escape, and gives the focus back.

import { Awaiting, explain, refreshNow, refuseAmbiguous, Refused } from "./client.js";
import { byId, el, elWith, show } from "./dom.js";

/** @typedef {import("./dom.js").Child} Child */

/**
 * @typedef {object} Field
 * @property {string} name
 * @property {string} label
 * @property {string} value
 * @property {string} [typed] An edit from an earlier dialog, which it opens with.
 * @property {boolean} [isOptional]
 * @property {boolean} [isText]
 * @property {boolean} [isRate]
 * @property {boolean} [isCheck]
 */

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
  // A question that takes another's place must not be answered by the same key.
  if (action) /** @type {HTMLElement} */ (form.querySelector("input, button")).focus();
  return { form: /** @type {HTMLFormElement} */ (form), close };
}

/** A change that has been sent cannot be called back, so its dialog stays until the answer has come. */
const isSending = () => !!dialog.querySelector("form[aria-busy=true]");
dialog.addEventListener("cancel", (event) => isSending() && event.preventDefault());
// A browser lets a second Escape through.
dialog.addEventListener("close", () => isSending() && dialog.isConnected && dialog.showModal());

/** @param {string} title @param {Child[]} content */
export const inform = (title, ...content) => void open(title, content);

/**
 * @typedef {object} Question
 * @property {string} title
 * @property {string} text
 * @property {string} verb
 * @property {Child[]} [subject]
 * @property {Field[]} [fields]
 * @property {Promise<unknown>} [whenShown] Its subject is still being read, and it cannot be answered until then.
 * @property {boolean} [isUnrepeatable] A second request would act again, so none is offered after a lost answer.
 */

/**
 * Nothing changes until its button is pressed. It stays open until the node has confirmed the change.
 * @param {Question} question
 * @param {(edits: Record<string, string>) => Promise<unknown>} change Gets the fields that were edited.
 */
export function ask({ title, text, verb, subject = [], fields = [], whenShown, isUnrepeatable }, change) {
  const inputs = fields.map(({ name, label, value, typed = value, isOptional, isText, isCheck }) => {
    const required = !isOptional;
    if (isCheck)
      return el("label.check", elWith("input", { name, type: "checkbox", value: "yes", required }), label);
    const inputmode = !isText && "decimal";
    return el(
      "label",
      label,
      elWith("input", { name, value: typed, inputmode, autocomplete: "off", required }),
    );
  });
  const [news, action] = [elWith("p", { role: "alert" }), el("button.primary", verb)];
  const { form, close } = open(title, [...subject, el("p", text), ...inputs, news], action);
  action.toggleAttribute("disabled", !!whenShown);
  void whenShown?.then(() => action.removeAttribute("disabled"));
  /** @param {boolean} isBusy */
  function setBusy(isBusy) {
    [form.ariaBusy, close.hidden] = [String(isBusy), isBusy];
    for (const control of form.elements) control.toggleAttribute("disabled", isBusy);
  }
  let isInDoubt = false;
  /** A try whose answer was lost may have set these, so putting one back is an edit too. @type {Set<string>} */
  const tried = new Set();
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const focused = document.activeElement;
    const typed = fields.map(({ name }) => [name, String(new FormData(form).get(name) ?? "").trim()]);
    setBusy(true);
    show(news, el("span.warn", "It has been sent, and cannot be called back. Waiting for the answer…"));
    try {
      const edits = typed.filter(
        ([name, value], index) => value !== fields[index].value || (isInDoubt && tried.has(name)),
      );
      edits.forEach(([name]) => tried.add(name));
      const amounts = fields.filter(({ isText, isRate }) => !isText && !isRate).map(({ name }) => name);
      edits.forEach(([name, value]) => amounts.includes(name) && refuseAmbiguous(value));
      await change(Object.fromEntries(edits));
      setBusy(false);
      if (form.isConnected) dialog.close();
    } catch (error) {
      if (error instanceof Awaiting) {
        setBusy(false);
        return inform(title, el("p.warn", `It will be done once it is approved: ${error.message}.`));
      }
      // A refusal says nothing of an earlier try whose answer was lost.
      isInDoubt ||= !(error instanceof Refused && error.status < 500);
      if (isInDoubt && isUnrepeatable) {
        setBusy(false);
        return inform(
          title,
          el("p.bad", `It may have been done: ${explain(error)}. Look before you ask again.`),
        );
      }
      const outcome = isInDoubt ? "It may have been done, and is safe to repeat" : "Nothing was changed";
      show(
        news,
        el("span.bad", error instanceof Unfinished ? error.message : `${outcome}: ${explain(error)}.`),
      );
      if (isInDoubt) show(close, "Close");
      setBusy(false);
      if (focused instanceof HTMLElement) focused.focus();
    }
    refreshNow();
  });
}

export const newKey = () => `console-${Date.now()}-${crypto.getRandomValues(new BigUint64Array(1))}`;

/** @param {string} key */
export const isConsoles = (key) => /^console-\d+-\d+$/.test(key);
