// Draws the steps of a path in rows that wind back and forth, and those of a ring round an ellipse.

import { distinguished, plural, readable, shortened } from "../format.js";
import { svg } from "../view.js";

/** In the picture's units, which are about pixels: half the width and the height of a vertex, and the distance between rows. */
export const [HALF_WIDTH, HALF_HEIGHT] = [52, 14];
const ROW = 112;
export const LONGEST_ID = 11;
const LONGEST_LABEL = 20;

export const isNarrow = () => matchMedia("(max-width: 700px)").matches;

/** It is as large on a thick line as on a thin one, and its tip is so far `beyond` the line's end. */
export const arrowHead = (beyond = 1) =>
  svg("marker", { id: "head", viewBox: "0 0 10 10", refX: 10 - beyond, refY: 5, markerUnits: "userSpaceOnUse", markerWidth: 10, markerHeight: 10, orient: "auto-start-reverse" },
    svg("path", { d: "M0 0 10 5 0 10z" }));

/** A vertex under a short `name`, with some more `classes`. It is a link if it has an address. */
export const vertexAt = ({ x, y }, id, name, classes, href) =>
  svg(`${href ? "a" : "g"}.vertex${classes}`, { href, transform: `translate(${x} ${y})` },
    svg("title", {}, `${id}`),
    svg("rect", { x: -HALF_WIDTH, y: -HALF_HEIGHT, width: 2 * HALF_WIDTH, height: 2 * HALF_HEIGHT, rx: HALF_HEIGHT }),
    svg("text", {}, name));

/** `address` gives that of each vertex's page. */
export function picture(steps, chosen, isRing, isCut, direction, address) {
  const ids = [steps[0].from, ...steps.map((step) => step.to)].slice(0, isRing ? -1 : undefined);
  const width = isNarrow() ? 350 : 760;
  const { height, places } = isRing ? (isNarrow() ? inTwoColumns : inEllipse)(ids.length, width) : inRows(ids.length, width, isNarrow() ? 2 : 4);
  const names = distinguished(ids.map(String), LONGEST_ID);
  const vertex = (id, i) => vertexAt(places[i], id, names[i], `${i === 0 && !isCut ? ".source" : ""}${`${id}` === chosen ? ".chosen" : ""}`, address(id));
  // The two steps of the shortest ring would lie on each other.
  const bend = isRing && ids.length === 2 ? 80 : 0;
  return svg("svg.picture", { viewBox: `0 0 ${width} ${height}`, role: "group", "aria-label": `A ${isRing ? "ring" : "path"} through ${ids.join(", ")}` },
    arrowHead(),
    steps.map((step, i) => arrow(step, places[i], places[(i + 1) % ids.length], bend, direction)),
    ids.map(vertex));
}

function inRows(vertices, width, inEach) {
  const across = Math.min(vertices, inEach);
  const gap = Math.min((width - 2 * HALF_WIDTH - 4) / (across - 1), 280);
  const place = (_, i) => {
    const row = Math.floor(i / across);
    const column = row % 2 ? across - 1 - (i % across) : i % across;
    return { x: width / 2 + (column - (across - 1) / 2) * gap, y: 44 + row * ROW };
  };
  return { height: 88 + Math.floor((vertices - 1) / across) * ROW, places: Array.from({ length: vertices }, place) };
}

/** Clockwise, from the left. */
function inEllipse(vertices, width) {
  const height = vertices === 2 ? 150 : 130 + 34 * vertices;
  const place = (_, i) => {
    const angle = (2 * Math.PI * i) / vertices;
    return { x: width / 2 - (150 + 17 * vertices) * Math.cos(angle), y: height / 2 - (height / 2 - 24) * Math.sin(angle) };
  };
  return { height, places: Array.from({ length: vertices }, place) };
}

/** Down on the right, and back up on the left. */
function inTwoColumns(vertices, width) {
  const rows = Math.ceil(vertices / 2);
  const place = (_, i) => (i > 0 && i <= rows ? { x: width - 68, y: 64 + (i - 1) * ROW } : { x: 68, y: 64 + ((vertices - i) % vertices) * ROW });
  return { height: 128 + (rows - 1) * ROW, places: Array.from({ length: vertices }, place) };
}

/** Where a line from a vertex's middle towards a point leaves it. */
function border(place, towards) {
  const [dx, dy] = [towards.x - place.x, towards.y - place.y];
  const share = 1 / Math.max(Math.abs(dx) / (HALF_WIDTH + 3), Math.abs(dy) / (HALF_HEIGHT + 3));
  return `${place.x + share * dx} ${place.y + share * dy}`;
}

/** Its heads point where the money went, which may be against the search. */
function arrow(step, from, to, bend, direction) {
  const lift = Math.sign(from.x - to.x) * bend;
  const middle = { x: (from.x + to.x) / 2, y: (from.y + to.y) / 2 };
  const control = { x: middle.x, y: middle.y + lift };
  const payers = step.columns[0]?.values ?? { out: [step.from], in: [step.to], both: [] }[direction ?? "out"];
  const head = (payer) => (payers.includes(payer) ? "url(#head)" : null);
  // Beside a level line there is room above and below it.
  const spacing = Math.abs(from.y - to.y) < 1 ? 24 : 15;
  const label = (text, i) => svg(i ? "text.quiet" : "text", { x: middle.x, y: middle.y + lift / 2 + (i ? spacing / 2 : -spacing / 2) }, shortened(text, LONGEST_LABEL));
  return svg("g.step", {},
    svg("path", { d: `M${border(from, control)} Q${control.x} ${control.y} ${border(to, control)}`, "marker-start": head(step.to), "marker-end": head(step.from) }),
    labels(step).map(label));
}

/** A step's first number and its first time, which are usually how much was paid and when. */
function labels({ columns, has_more }) {
  const rows = columns[0]?.values.length ?? 0;
  if (rows === 0 || columns.length === 2) return [];
  if (rows > 1) return [`${has_more ? "over " : ""}${plural(rows, "payment")}`];
  const first = (...kinds) => columns.slice(2).find(({ kind }) => kinds.includes(kind));
  const shown = [first("float") ?? first("integer") ?? first("text"), first("timestamp", "date")].filter(Boolean);
  return shown.map(({ values, kind }) => readable(values[0], kind).slice(0, kind === "timestamp" ? "2026-03-10 00:00".length : undefined));
}
