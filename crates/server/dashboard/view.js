// Building blocks of the page. Text always goes in as text, never as markup: names come from other users.

import { sum } from "./format.js";

/** Each element's functions for events, by the event's type. They are kept apart so that `patch` can replace them. */
const handlers = new WeakMap();

for (const type of ["click", "input", "change", "submit"]) {
  document.addEventListener(type, (event) => {
    if (type === "submit") event.preventDefault();
    event.composedPath().map((element) => handlers.get(element)?.[type]).find(Boolean)?.(event);
  });
}

const isShown = (child) => child != null && child !== false && child !== "";

function build(namespace, selector, { style = {}, on = {}, ...attributes }, children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElementNS(namespace, tag || "div");
  if (classes.length > 0) element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) if (value != null) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  handlers.set(element, on);
  element.append(...children.flat(Infinity).filter(isShown));
  return element;
}

/** `h("p.quiet", {title: "…", on: {click}}, "text", child)`. Null attributes are left out, and so are null or false children. */
export const h = (selector, attributes, ...children) => build("http://www.w3.org/1999/xhtml", selector, attributes, children);

export const svg = (selector, attributes, ...children) => build("http://www.w3.org/2000/svg", selector, attributes, children);

/**
 * Gives `parent` these children, touching only what differs, so that a refresh loses no focus, typing or scroll.
 * An element with a `data-key` is never made into one with another key, so a button under the finger keeps its meaning.
 */
export function patch(parent, children) {
  const fresh = children.flat(Infinity).filter(isShown);
  const keyOf = (node) => `${node.nodeName} ${node.dataset?.key}`;
  const spare = Map.groupBy(parent.childNodes, keyOf);
  const kept = fresh.map((child) => spare.get(keyOf(child))?.shift());
  [...spare.values()].flat().forEach((child) => child.remove());
  const focused = document.activeElement;
  let next = parent.firstChild;
  fresh.forEach((child, i) => {
    if (kept[i]) update(kept[i], child);
    if (kept[i] && kept[i] === next) next = next.nextSibling;
    else parent.insertBefore(kept[i] ?? child, next);
  });
  if (focused !== document.activeElement) focused?.focus({ preventScroll: true });
}

function update(old, fresh) {
  if (old.nodeType === Node.TEXT_NODE) {
    if (old.data !== fresh.data) old.data = fresh.data;
    return;
  }
  if (old.getAttribute("value") !== fresh.getAttribute("value") && old.value !== fresh.value) old.value = fresh.value;
  if (fresh.type === "checkbox") old.checked = fresh.checked;
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    if (old.getAttribute(name) === value) continue;
    // The page's policy refuses a style that is set as an attribute.
    if (name === "style") old.style.cssText = value;
    else old.setAttribute(name, value);
  }
  handlers.set(old, handlers.get(fresh));
  const chosen = fresh.selectedIndex;
  patch(old, [...fresh.childNodes]);
  if (old.selectedIndex !== chosen) old.selectedIndex = chosen;
}

export const dot = (tone, ...text) => h(`span.dot.${tone}`, {}, text);

export const note = (...text) => h("p.quiet", {}, text);

export const failure = ({ message }) => h("p.error", { role: "alert" }, message);

export const pending = (text) => h("p.pending", { role: "status" }, text);

/** What stands in the place of a list that has nothing. */
export const empty = (title, ...text) => h(".empty", {}, h("strong", {}, title), note(text));

export const button = (label, click, attributes = {}) => h("button", { type: "button", on: { click }, ...attributes }, label);

/** Buttons of which one is pressed, from `[value, label]` pairs. */
export function choices(name, options, chosen, choose) {
  const option = ([value, label]) => button(label, () => choose(value), { "data-key": value, "aria-pressed": value === chosen });
  return h(".choices", { role: "group", "aria-label": name }, options.map(option));
}

/** A list to choose from, of `[value, label]` pairs. A value may be anything, and none need be `chosen`. */
export function select(name, options, chosen, choose, title = null) {
  const all = options.some(([value]) => value === chosen) ? options : [[chosen, `Choose a ${name.toLowerCase()}`], ...options];
  const option = ([value, label]) => h("option", { selected: value === chosen ? "" : null }, label);
  return h("select", { "aria-label": name, title, on: { change: ({ target }) => choose(all[target.selectedIndex][0]) } }, all.map(option));
}

/** A titled section. `beside` stands in its heading. */
export const card = (id, title, beside, ...content) =>
  h("section.card", { id, "data-key": id }, h(".heading", {}, h("h2", {}, title), beside), content);

/** A card with one large number. */
export const figure = (title, amount, unit, ...below) =>
  h(".card", {}, h("h3", {}, title), h(".figure", {}, amount, " ", h("small", {}, unit)), below);

/** Names and values, from pairs. A pair may be false instead. */
export const facts = (pairs) => h("dl", {}, pairs.filter(Boolean).map(([name, value]) => [h("dt", {}, name), h("dd", {}, value)]));

/** A table that scrolls within its card. A column is its title, or a pair of that and its cells' class. */
export function table(name, columns, rows) {
  const head = (column) => h("th", { scope: "col", class: [column].flat()[1] }, [column].flat()[0]);
  return h(".scroll", { tabindex: 0, role: "region", "aria-label": name },
    h("table", {}, h("thead", {}, h("tr", {}, columns.map(head))), h("tbody", {}, rows)));
}

/** Spans that share their parent in proportion, from `[tone, amount]` pairs. */
export function shares(parts) {
  const total = sum(parts, ([, amount]) => amount);
  const share = ([tone, amount]) => h(`span.${tone}`, { style: { flex: (100 * amount) / total } });
  return parts.filter(([, amount]) => amount > 0).map(share);
}

/** A divided bar and its legend, from `[tone, amount, label]` triples. */
export const bar = (parts) => [h(".bar", {}, shares(parts)), legend(parts)];

export const legend = (parts) => h(".legend", {}, parts.map(([tone, , label]) => dot(tone, label)));
