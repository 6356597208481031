// The API's columns of rows, as the titles and cells of a table.

import { exact, readable } from "../format.js";
import { h } from "../view.js";

const IDS = ["id", "src", "dst", "parent", "payer"];

const classOf = ({ name, kind }) => (["integer", "float"].includes(kind) && !IDS.includes(name) ? "number" : null);

export const titles = (columns) => columns.map((column) => [column.name + (column.kind === "timestamp" ? " (UTC)" : ""), classOf(column)]);

export function cells(columns, row) {
  return columns.map((column) => {
    const value = column.values[row];
    return h("td", { class: classOf(column), title: value === null ? "NULL" : exact(value, column.kind) }, readable(value, column.kind));
  });
}
