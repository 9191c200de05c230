// The one dialog. The browser keeps the keyboard inside it, closes it on Escape, and gives the focus back.

import { Awaiting, explain, refreshNow, refuseAmbiguous, Refused, Rejected } from "./client.js";
import { byId, el, elWith, facts, show } from "./dom.js";

/** @typedef {import("./dom.js").Child} Child */
/** @typedef {{ name: string, label: string, value: string, isOptional?: boolean, isText?: boolean, isRate?: boolean, isCheck?: boolean }} Field */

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
 * @property {boolean} [isUnrepeatable] A second request would act again, so none is offered after a lost answer.
 */

/**
 * Nothing changes until its button is pressed. It stays open until the node has confirmed the change.
 * @param {Question} question
 * @param {(edits: Record<string, string>) => Promise<unknown>} change Gets the fields that were edited.
 */
export function ask({ title, text, verb, subject = [], fields = [], isUnrepeatable }, change) {
  const inputs = fields.map(({ name, label, value, isOptional, isText, isCheck }) => {
    if (isCheck) return el("label.check", elWith("input", { name, type: "checkbox", value: "yes" }), label);
    const inputmode = !isText && "decimal";
    return el(
      "label",
      label,
      elWith("input", { name, value, inputmode, autocomplete: "off", required: !isOptional }),
    );
  });
  const [news, action] = [elWith("p", { role: "alert" }), el("button.primary", verb)];
  const { form, close } = open(title, [...subject, el("p", text), ...inputs, news], action);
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

/**
 * For a request that sets a whole entry. Only what was edited changes, whatever else has since the dialog opened.
 * The node refuses a write if the entry is no longer as it was read, and the edits are then laid over the new one.
 * @template T
 * @param {Question} question @param {() => Promise<T>} read
 * @param {(was: T, edits: Record<string, string>, query: string) => Promise<unknown>} write
 */
export const askToEdit = (question, read, write) =>
  ask(question, async (edits) => {
    if (Object.keys(edits).length === 0) return;
    for (let triesLeft = 2; ; triesLeft--) {
      const was = await read();
      try {
        return await write(was, edits, `?${new URLSearchParams({ was: JSON.stringify(was ?? null) })}`);
      } catch (error) {
        if (!(error instanceof Refused && error.status === 409 && triesLeft > 0)) throw error;
      }
    }
  });

export const newKey = () => `console-${Date.now()}-${crypto.getRandomValues(new BigUint64Array(1))}`;

/** @param {string} key */
export const isConsoles = (key) => /^console-\d+-\d+$/.test(key);

/**
 * For a request that counts once for each key. It is stored before it is sent, and until the node has answered it,
 * every tab that opens this dialog offers that same request and no other.
 * @param {Question} question Its title names it in the storage.
 * @param {(request: Record<string, string>) => Promise<unknown>} send Gets the edits, and a `key` unless one was typed.
 */
export function askOnce(question, send) {
  const place = `request from ${location.pathname} ${question.title}`;
  /** @param {string} request */
  async function settle(request) {
    const forget = () => localStorage.getItem(place) === request && localStorage.removeItem(place);
    const isRepeat = !!localStorage.getItem(place);
    try {
      if (!isRepeat) localStorage.setItem(place, request);
    } catch {
      throw new Refused(0, "the browser cannot store the request's key");
    }
    try {
      await send(JSON.parse(request));
      forget();
    } catch (error) {
      // These refusals come before the node has looked at the key.
      const isAnswer =
        error instanceof Refused &&
        error.status < 500 &&
        (!isRepeat ||
          error instanceof Awaiting ||
          error instanceof Rejected ||
          ![401, 403, 408, 429].includes(error.status));
      if (!isAnswer) return askAgain(request, `: ${explain(error)}`);
      forget();
      throw error;
    }
  }
  /** @param {string} request @param {string} [why] */
  function askAgain(request, why = "") {
    const typed = JSON.parse(request);
    const subject = [
      el("p.warn", `This was sent, and may have been done${why}.`),
      facts((question.fields ?? []).map(({ name, label }) => [label, typed[name] && el("bdi", typed[name])])),
    ];
    const text = "Sending it again cannot count it twice. Do that before you enter another.";
    ask({ title: question.title, subject, text, verb: "Send again" }, () => settle(request));
  }
  const earlier = localStorage.getItem(place);
  if (earlier) return askAgain(earlier);
  ask(question, async (edits) => {
    const otherTabs = localStorage.getItem(place);
    return otherTabs ? askAgain(otherTabs) : settle(JSON.stringify({ key: newKey(), ...edits }));
  });
}
