// Draws an account between its largest payers and its largest payees. Each of those is a link to its own picture.

import { largerFirst } from "../accounts.js";
import { count, distinguished, plural, readable, sum } from "../format.js";
import { svg } from "../view.js";
import { HALF_HEIGHT, HALF_WIDTH, LONGEST_ID, arrowHead, isNarrow, vertexAt } from "./picture.js";

/** How many accounts are drawn on each side. The rest are drawn as one. */
const MOST_DRAWN = 7;
/** In the picture's units: the distance between rows, and the room at its edges. */
const [ROW, MARGIN] = [42, 4];
const [THINNEST, THICKEST] = [1.25, 6];
/** How far an arrow's head reaches beyond its line. */
const HEAD = 8;

/** `others` are the account's counterparties, and the viewer has come from the `previous` one. `address` gives that of each one's page. */
export function flow(id, others, amount, previous, address) {
  const sides = ["in", "out"].map((side) => branches(others, side, previous));
  const drawn = [...new Set([id, ...sides.flat().filter((it) => !it.rest).map((it) => it.id)])];
  const names = distinguished(drawn, LONGEST_ID);
  const { width, height, middle, place } = (isNarrow() ? downwards : across)(sides.map((side) => side.length));
  const weight = (branch) => (amount ? Math.abs(branch.sum) : branch.count);
  const heaviest = Math.max(...sides.flat().map(weight).filter(Number.isFinite), Number.MIN_VALUE);
  const draw = (side) => (branch, row) => {
    const { at, line, label } = place(side, row);
    const thickness = THINNEST + (THICKEST - THINNEST) * Math.min(weight(branch) / heaviest, 1);
    const payments = plural(branch.count, "payment");
    return svg(`g.branch.${side ? "out" : "in"}${branch.rest ? ".rest" : ""}`, {},
      svg("path", { d: line, "stroke-width": thickness.toFixed(2), "marker-end": "url(#head)" }),
      svg("text", { x: label.x, y: label.y, class: label.anchor }, amount ? [readable(branch.sum, "float"), branch.count > 1 && svg("tspan.quiet", {}, ` (${count(branch.count)})`)] : payments),
      branch.rest
        ? svg("text.quiet", { x: at.x, y: at.y }, `${count(branch.rest)} more`)
        : vertexAt(at, branch.id, names[drawn.indexOf(branch.id)], branch.id === previous ? ".chosen" : "", address(branch.id)));
  };
  return svg("svg.picture.flow", { viewBox: `0 0 ${width} ${height}`, role: "group", "aria-label": `The payers and payees of ${id}` },
    arrowHead(HEAD),
    sides.map((side, number) => side.map(draw(number))),
    vertexAt(middle, id, names[0], ".source"));
}

/** The largest accounts on one side with the `previous` one, and the sum of the `rest`. */
function branches(others, side, previous) {
  const all = others.map((other) => ({ id: other.id, ...other[side] })).filter((it) => it.count > 0).sort(largerFirst);
  if (all.length <= MOST_DRAWN + 1) return all;
  const drawn = all.filter((it, rank) => rank < MOST_DRAWN || it.id === previous);
  const rest = all.filter((it) => !drawn.includes(it));
  return [...drawn, { rest: rest.length, count: sum(rest, (it) => it.count), sum: sum(rest, (it) => it.sum) }];
}

/** Payers on the left and payees on the right, given how many each are. */
function across(rows) {
  const [width, height] = [760, Math.max(...rows, 1) * ROW + 2 * MARGIN + HALF_HEIGHT];
  const middle = { x: width / 2, y: (height + HALF_HEIGHT) / 2 };
  const place = (side, row) => {
    const outwards = side ? 1 : -1;
    const y = middle.y + (row - (rows[side] - 1) / 2) * ROW;
    // From the account outwards: its border, the middle and the end of the bend, and the other's border.
    const [near, bend, level, far] = [HALF_WIDTH + 3, 110, 165, middle.x - 2 * HALF_WIDTH - MARGIN - 3].map((it) => middle.x + outwards * it);
    const line = side
      ? `M${near} ${middle.y} C${bend} ${middle.y} ${bend} ${y} ${level} ${y} H${far - HEAD}`
      : `M${far} ${y} H${level} C${bend} ${y} ${bend} ${middle.y} ${near - HEAD} ${middle.y}`;
    return { at: { x: far + outwards * (HALF_WIDTH + 3), y }, line, label: { x: far - outwards * 12, y: y - 13, anchor: side ? "end" : "start" } };
  };
  return { width, height, middle, place };
}

/** Payers above and payees below, along one line. */
function downwards([payers, payees]) {
  const width = 350;
  const yOf = (row) => MARGIN + (row + 0.5) * ROW;
  const middle = { x: width - HALF_WIDTH - MARGIN, y: yOf(payers) };
  const far = MARGIN + 2 * HALF_WIDTH + 3;
  const place = (side, row) => {
    const y = yOf(side ? payers + 1 + row : row);
    const line = side
      ? `M${middle.x} ${middle.y + HALF_HEIGHT + 3} V${y - 12} q0 12 -12 12 H${far + HEAD}`
      : `M${far} ${y} H${middle.x - 12} q12 0 12 12 V${middle.y - HALF_HEIGHT - 3 - HEAD}`;
    return { at: { x: MARGIN + HALF_WIDTH, y }, line, label: { x: far + 14, y: y - 13, anchor: "start" } };
  };
  return { width, height: yOf(payers + payees + 0.5) + MARGIN, middle, place };
}
