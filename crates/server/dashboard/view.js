// Building blocks of the page. Text always goes in as text, never as markup: names come from other users.

/** `h("p.quiet", {title: "…"}, "text", child)`. Children that are null or false are left out. */
export function h(selector, { style = {}, ...attributes }, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag || "div");
  if (classes.length > 0) element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.append(...children.flat().filter((child) => child != null && child !== false));
  return element;
}

/** Gives `parent` these children, touching only what differs, so that a refresh loses no click or scroll. */
export function patch(parent, children) {
  const old = [...parent.childNodes];
  const fresh = children.filter(Boolean);
  fresh.forEach((child, i) => {
    if (!old[i]) parent.append(child);
    else if (!old[i].cloneNode().isEqualNode(child.cloneNode())) old[i].replaceWith(child);
    else if (!old[i].isEqualNode(child)) patch(old[i], [...child.childNodes]);
  });
  old.slice(fresh.length).forEach((child) => child.remove());
}

export const dot = (tone, ...text) => h(`span.dot.${tone}`, {}, ...text);

/** Spans that share their parent in proportion, from `[tone, amount]` pairs. */
export function shares(parts) {
  const total = sum(parts, ([, amount]) => amount);
  const share = ([tone, amount]) => h(`span.${tone}`, { style: { flex: (100 * amount) / total } });
  return parts.filter(([, amount]) => amount > 0).map(share);
}

/** A divided bar and its legend, from `[tone, amount, label]` triples. */
export const bar = (parts) => [h(".bar", {}, shares(parts)), legend(parts)];

export const legend = (parts) => h(".legend", {}, parts.map(([tone, , label]) => dot(tone, label)));

export const sum = (items, amount) => items.reduce((total, item) => total + amount(item), 0);

export const count = (number) => Math.round(number).toLocaleString("en");

export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export const percent = (share) => `${count(100 * share)}%`;

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${Number((bytes / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function time(seconds) {
  if (seconds < 1) return `${Number((seconds * 1000).toPrecision(2))} ms`;
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export const clock = (milliseconds) => new Date(milliseconds).toLocaleTimeString("en-GB");

export const date = (milliseconds) => new Date(milliseconds).toLocaleDateString("en-GB", { dateStyle: "medium" });

export const moment = (milliseconds) => `${date(milliseconds)}, ${clock(milliseconds)}`;
