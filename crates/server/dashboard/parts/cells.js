// The API's columns of rows, as the titles and cells of a table.
//
// Only its caller knows which columns hold ids, since a user's own may have any name. It says so with a function of a column and its
// position, which for such a column returns the function that gives an id's address.

import { exact, readable } from "../format.js";
import { h } from "../view.js";

/** The columns of results that name vertices, and the algorithms whose jobs choose their columns' names. */
const NAMING = ["parent", "payer", "origin", "component", "community"];
const CHOOSING = ["aggregate", "summary", "rows"];

/** Says whether one of an algorithm's own columns names vertices. */
export const namesVertices = (algorithm) => ({ name }) => algorithm !== undefined && !CHOOSING.includes(algorithm) && NAMING.includes(name);

const classOf = ({ kind }, holdsIds) => (["integer", "float"].includes(kind) && !holdsIds ? "number" : null);

export const titles = (columns, ids) => columns.map((column, at) => [column.name + (column.kind === "timestamp" ? " (UTC)" : ""), classOf(column, ids(column, at))]);

/** One value with every digit. */
export const inFull = ({ values, kind }, row) => (values[row] === null ? "NULL" : exact(values[row], kind));

/** One value, which is a link if `address` gives one for it. */
export function valueOf(column, row, address) {
  const value = column.values[row];
  const href = address && value !== null && address(value);
  return href ? h("a.id", { href }, exact(value, column.kind)) : readable(value, column.kind);
}

export const cells = (columns, row, ids) =>
  columns.map((column, at) => h("td", { class: classOf(column, ids(column, at)), title: inFull(column, row) }, valueOf(column, row, ids(column, at))));
