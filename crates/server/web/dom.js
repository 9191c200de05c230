// Builds the page from elements and text nodes. Nothing here parses markup, so no text can become any.

/** @typedef {Node | string | number | null | undefined | false} Child */
/** @typedef {Record<string, string | number | boolean | undefined>} Attributes */

/**
 * @template {HTMLElement | SVGElement} T
 * @param {T} element @param {Attributes} attributes @param {(Child | Child[])[]} children
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value === undefined || value === false) continue;
    // The content security policy forbids style attributes, and allows the object model.
    if (name === "style") element.style.cssText = String(value);
    else element.setAttribute(name, String(value));
  }
  element.append(...nodes(children));
  return element;
}

/** @param {(Child | Child[])[]} children */
function nodes(children) {
  const present = children.flat().filter((child) => child || child === 0);
  return present.map((child) => (child instanceof Node ? child : new Text(String(child))));
}

/** @param {string} tag With classes, such as `span.note`. @param {(Child | Child[])[]} children */
export const el = (tag, ...children) => elWith(tag, {}, ...children);

/** @param {string} tag @param {Attributes} attributes @param {(Child | Child[])[]} children */
export function elWith(tag, attributes, ...children) {
  const [name, ...classes] = tag.split(".");
  return fill(
    document.createElement(name),
    { class: classes.join(" ") || undefined, ...attributes },
    children,
  );
}

/** @param {string} tag @param {Attributes} attributes @param {(Child | Child[])[]} children */
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** Signing out takes it out of the document, and late answers then draw where nobody sees. */
const { body: root } = document;

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (root.querySelector(`#${id}`));

/**
 * Changes only what differs, so that a selection, a tooltip or a scroll position outlasts a refresh.
 * @param {Element} parent @param {(Child | Child[])[]} children
 */
export function show(parent, ...children) {
  const focused = document.activeElement;
  const was = focused instanceof HTMLButtonElement && parent.contains(focused) && purposeOf(focused);
  const top = aim?.row.getBoundingClientRect().top;
  reconcile(parent, nodes(children));
  if (aim?.row.isConnected && top !== undefined) {
    aim.shift += top - aim.row.getBoundingClientRect().top;
    aim.page.style.top = `${aim.shift}px`;
  }
  // Rows change places, and the keyboard must stay with its row.
  if (was)
    [...parent.querySelectorAll("button")]
      .find((it) => purposeOf(it) === was)
      ?.focus({ preventScroll: true });
}

/**
 * A page opens without what it read when it was last open, which may be hours old.
 * @param {string[]} pages @param {string} open
 */
export function revealPage(pages, open) {
  for (const page of pages) {
    const main = byId(`${page}-page`);
    if (main.hidden && page === open) main.querySelectorAll("[data-read]").forEach((it) => show(it));
    main.hidden = page !== open;
  }
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#${open}` ? "page" : null;
  }
}

/** @param {HTMLButtonElement} button */
const purposeOf = ({ name, value }) => `${name} ${value}`;

/**
 * Where the pointer is aiming, in a table with buttons. The page is shifted to keep that row still, whatever comes or
 * goes above it.
 * @type {{ rows: Element, row: Element, purpose: string | false, page: HTMLElement, shift: number } | undefined}
 */
let aim;

function dropAim() {
  aim?.page.style.removeProperty("top");
  aim = undefined;
}

/** @param {PointerEvent} event */
function takeAim({ target }) {
  const row = target instanceof Element ? target.closest("tbody:has(button) > tr") : null;
  const [rows, page] = [row?.parentElement, row?.closest("main")];
  if (rows !== aim?.rows) dropAim();
  const purpose = target instanceof HTMLButtonElement && purposeOf(target);
  if (row && rows && page) aim = { rows, row, purpose, page, shift: aim?.shift ?? 0 };
}

addEventListener("pointermove", takeAim);
addEventListener("pointerdown", (event) => (event.pointerType !== "mouse" || !aim) && takeAim(event));
// Scrolling brings another button under the pointer on purpose.
addEventListener("wheel", () => aim && (aim.purpose = false), { passive: true });
for (const type of ["keydown", "input", "pointercancel"]) addEventListener(type, dropAim, { capture: true });

/** @param {Node} row */
const subjectOf = (row) => /** @type {Element} */ (row).querySelector("button")?.value;

/** The buttons' values in the rows that are aimed at. A list that is cut short must keep them. @param {Element} parent */
export const aimedSubjects = (parent) =>
  new Set(aim && parent.contains(aim.rows) ? [...aim.rows.children].map(subjectOf) : []);

/** Each row stays in its place, struck out if it has gone, and new ones come last. @param {Node[]} old @param {Node[]} wanted */
function inOldPlaces(old, wanted) {
  const rest = [...wanted];
  const kept = old.map((row) => {
    const index = rest.findIndex((it) => subjectOf(it) === subjectOf(row));
    if (index >= 0) return rest.splice(index, 1)[0];
    const gone = /** @type {Element} */ (row.cloneNode(true));
    gone.classList.add("gone");
    gone.querySelectorAll("button").forEach((it) => (it.disabled = true));
    return gone;
  });
  return [...kept, ...rest];
}

const MAX_GONE = 100;

/** Marks a table whose rows others may decide on first. @param {string | undefined} page Tells its pages apart. @param {HTMLElement} list */
export function queue(page, list) {
  list.querySelector("tbody")?.setAttribute("data-queue", page ?? "");
  return list;
}

/** A finger gives no sign of where it aims, so that is at any queue in view, unless a dialog covers it. @param {Element} rows */
function mayBeTapped(rows) {
  if (!rows.hasAttribute("data-queue") || !matchMedia("(any-pointer: coarse)").matches) return false;
  const { top, bottom } = rows.getBoundingClientRect();
  const isInView = bottom > 0 && top < innerHeight && !document.querySelector("dialog[open]");
  return isInView && rows.querySelectorAll(".gone").length < MAX_GONE;
}

/** @param {Element} parent @param {Node[]} latest */
function reconcile(parent, latest) {
  const old = [...parent.childNodes];
  const isAimedAt = (parent === aim?.rows && parent.matches(":hover")) || mayBeTapped(parent);
  const wanted = isAimedAt ? inOldPlaces(old, latest) : latest;
  wanted.forEach((node, index) => (index < old.length ? patch(old[index], node) : parent.append(node)));
  old.slice(wanted.length).forEach((node) => node.remove());
}

/** @param {ChildNode} old @param {Node} wanted */
function patch(old, wanted) {
  if (old.isEqualNode(wanted)) return;
  const isElement = old instanceof HTMLElement || old instanceof SVGElement;
  // A press that began on a button must not end on one that does something else.
  const isButton = old instanceof HTMLButtonElement;
  if (!isElement || isButton || !(wanted instanceof Element) || old.nodeName !== wanted.nodeName) {
    return old.replaceWith(wanted);
  }
  if (old.getAttribute("data-queue") !== wanted.getAttribute("data-queue")) return old.replaceWith(wanted);
  for (const name of old.getAttributeNames()) {
    if (!wanted.hasAttribute(name)) old.removeAttribute(name);
  }
  fill(old, Object.fromEntries([...wanted.attributes].map(({ name, value }) => [name, value])), []);
  reconcile(old, [...wanted.childNodes]);
}

/** @typedef {"good" | "warn" | "bad" | "plain"} Tone */

/** @param {string} text @param {Tone} tone */
export const badge = (text, tone) => el(`span.badge.${tone}`, text);

/** @param {string} label @param {Child} value @param {Child} note @param {Tone} [tone] */
export const tile = (label, value, note, tone = "plain") =>
  el(`div.tile.${tone}`, el("div.label", label), el("div.value", value), el("div.note", note));

/** @param {Child | Child[]} title @param {(Child | Child[])[]} children */
export const card = (title, ...children) => el("section.card", el("h2", title), ...children);

/** @param {[share: number, colour: string, title?: string][]} parts Shares of the whole width. */
export function bar(...parts) {
  const drawn = parts.map(([share, colour, title]) =>
    elWith(`i.${colour}`, {
      title,
      style: `width: ${(100 * Math.min(1, Math.max(0, share || 0))).toFixed(1)}%;`,
    }),
  );
  return el("div.bar", drawn);
}

/** @param {string} text @param {string} name What it does. @param {string} value To what. @param {string} [label] For a screen reader. */
export const button = (text, name, value, label) =>
  elWith("button.small", { type: "button", name, value, "aria-label": label }, text);

/** Serves the buttons that `parent` has now or later. @param {HTMLElement} parent @param {Record<string, (value: string) => unknown>} actions By name. */
export function onPress(parent, actions) {
  parent.addEventListener("click", ({ target }) => {
    if (target instanceof HTMLButtonElement) actions[target.name]?.(target.value);
  });
}

/** @type {EventTarget | null} */
let lastClicked = null;
// The first click of a double click may open a dialog, close one or move a row, and so put another button under
// the second. So may a table that goes as a whole, or a column that grows, under a pointer at rest.
addEventListener(
  "click",
  (event) => {
    const { target, detail: count } = event;
    if (count < 2) lastClicked = target;
    const meant = aim?.purpose;
    dropAim();
    if (!(target instanceof HTMLButtonElement)) return;
    if (target === lastClicked && (!meant || meant === purposeOf(target))) return;
    event.preventDefault();
    event.stopPropagation();
  },
  { capture: true },
);

/** Options are only added, so the choice never moves. @param {HTMLSelectElement} select @param {string[]} values */
export function offer(select, values) {
  const known = new Set([...select.options].map(({ value }) => value));
  select.append(
    ...[...new Set(values)].filter((value) => !known.has(value)).map((value) => el("option", value)),
  );
}

/** Those without a value are left out. @param {[label: string, value: Child | Child[]][]} pairs */
export function facts(pairs) {
  const given = pairs.filter(([, value]) => value || value === 0);
  return el(
    "dl",
    given.flatMap(([label, value]) => [el("dt", label), el("dd", value)]),
  );
}

/**
 * On a narrow screen, each row of a wide table becomes a block.
 * @param {string[]} heads One that starts with `>` is set right, and one that starts with `~` takes spare room.
 * @param {(Child | Child[])[][]} rows @param {string} whenEmpty
 * @param {{ by: string, isDescending: boolean }} [order] Makes each heading a button named `sort`.
 */
export function table(heads, rows, whenEmpty, order) {
  if (rows.length === 0) return el("p.empty", whenEmpty);
  const classes = heads.map((head) => ({ ">": ".right", "~": ".wide" })[head[0]] ?? "");
  const labels = heads.map((head) => head.replace(/^[>~]/, ""));
  const head = labels.map((label, column) => {
    const direction = !!label && order?.by === label && (order.isDescending ? "descending" : "ascending");
    const content = order && label ? button(label, "sort", label) : label;
    return elWith(`th${classes[column]}`, { scope: "col", "aria-sort": direction }, content);
  });
  const body = rows.map((cells) =>
    el(
      "tr",
      cells.map((cell, column) =>
        elWith(`td${classes[column]}`, { "data-label": labels[column] || undefined }, cell),
      ),
    ),
  );
  const tag = heads.length > 3 ? "table.stacks" : "table";
  return el("div.scroll", el(tag, el("thead", el("tr", head)), el("tbody", body)));
}
