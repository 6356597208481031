// A done job's rows: the leading ones or those of one vertex, with any vertex columns, and ways to take them away.

import { addressesFor } from "../accounts.js";
import { count, exact, plural } from "../format.js";
import { button, card, choices, empty, failure, h, note, pending, select, table } from "../view.js";
import { cells, namesVertices, titles } from "./cells.js";
import { trace } from "./trace.js";

/** The nodes read a whole result to pick its leading rows, so for a larger one they do that only on request. */
const MOST_ROWS_UNASKED = 20_000_000;

export function result(session, job) {
  const { api, known, visit } = session;
  const { top = 10, added = [], isAsked = job.rows <= MOST_ROWS_UNASKED } = visit;
  const wanted = visit.route.get("id") ?? "";
  const warning = job.converged === false && h("p.warning", {}, "It did not reach its tolerance within its iterations.");
  if (job.rows === 0) {
    return card("result", "Result", downloads(session, job),
      visit.downloadError && failure(visit.downloadError),
      empty("It has no rows", "The job is done, and nothing answers its question."));
  }
  if (job.algorithm === "rows") {
    return card("result", "Result", [h("span.quiet", {}, plural(job.rows, "row")), downloads(session, job)],
      visit.downloadError && failure(visit.downloadError),
      empty("It has a row for each payment", "Such a result has no leading rows, and is not looked up by id."),
      note("From a shell: ", h("code", {}, `phantom result ${job.id} --out DIR`)));
  }

  const by = visit.route.get("by");
  const request = { ...(wanted ? { ids: [wanted] } : { top, by }), with: added };
  const isShown = isAsked || wanted;
  const { value: rows, error } = isShown ? session.answer(JSON.stringify(request), job.ended_at, () => api.post(`jobs/${job.id}/rows`, request)) : {};
  const parents = job.spec?.paths ? rows?.columns.find(({ name }) => name === "parent") : undefined;
  // A path costs little, so one is drawn unasked. A ring takes another search.
  const to = visit.route.get("to") ?? rows?.columns[0].values[parents?.values.findLastIndex((parent) => parent !== null)]?.toString();
  const address = addressesFor(job, known);
  const ids = (column, at) => (at === 0 || (namesVertices(job.algorithm)(column) && !added.includes(column.name))) && address;
  if (rows) visit.ownColumns = rows.columns.slice(1, rows.columns.length - added.length).map(({ name }) => [name, `greatest ${name}`]);
  const order = (by) => session.chooseInAddress({ by });
  const traceLink = (id, row) => {
    const label = job.algorithm === "cycles" ? "Draw ring" : parents.values[row] !== null && "Draw path";
    return label && h("a", { href: `#${new URLSearchParams({ job: job.id, ...(wanted && { id: wanted }), ...(by && { by }), to: id })}`, "aria-current": `${id}` === to ? "true" : null }, label);
  };
  const content = () => {
    if (!isShown) return button("Show top rows", () => session.choose({ isAsked: true }), { id: "show-rows" });
    if (!rows) return error ? failure(error) : pending("The nodes are picking its rows");
    if (rows.columns[0].values.length === 0) return empty(`${wanted} has no row in this result`);
    return rowsTable(rows.columns, ids, (parents || job.algorithm === "cycles") && traceLink);
  };
  const showTop = (top) => {
    Object.assign(visit, { top, isAsked: true });
    session.chooseInAddress({ id: "" });
  };
  const graph = known.graphs.find(({ name, loaded_at }) => name === job.graph && loaded_at === job.snapshot?.loaded_at);
  return [
    to !== undefined && trace(session, job, to, address),
    card("result", "Result", [h("span.quiet", {}, plural(job.rows, "row")), downloads(session, job, rows)],
      warning,
      visit.downloadError && failure(visit.downloadError),
      h(".controls", {},
        choices("Rows", [10, 100, 1000].map((most) => [most, `top ${count(most)}`]), !wanted && top, showTop),
        !wanted && (by || visit.ownColumns?.length > 0) && select("Order", [[null, "leading rows"], ...(visit.ownColumns ?? [])], by, order),
        h("form", { on: { submit: ({ target }) => session.chooseInAddress({ id: target.vertex.value, to: "" }) } },
          h("input", { name: "vertex", type: "search", value: wanted, placeholder: "Look up an id", "aria-label": "Look up an id", autocomplete: "off" })),
        columnPicker(session, graph?.columns ?? [], added)),
      content(),
      rows?.columns.some(({ kind, values }) => kind === "text" && values.some((text) => ESCAPED.test(text))) &&
        note("In the CSV, a text that begins with = + - @ or an apostrophe gets one apostrophe more, so that no spreadsheet runs it."),
      note("From a shell: ", h("code", {}, `phantom result ${job.id} --out DIR`))),
  ];
}

function rowsTable(columns, ids, traceLink) {
  const line = (id, row) => h("tr", { "data-key": id }, cells(columns, row, ids), traceLink && h("td.number.action", {}, traceLink(id, row)));
  return table("Rows", [...titles(columns, ids), ...(traceLink ? [h("span.unseen", {}, "Picture")] : [])], columns[0].values.map(line));
}

function columnPicker(session, columns, added) {
  const offered = columns.map(({ name }) => name).filter((name) => !added.includes(name));
  const add = ({ target }) => {
    const name = target.value;
    target.selectedIndex = 0;
    session.choose({ added: [...added, name] });
  };
  const remove = (name) => button(`${name} ×`, () => session.choose({ added: added.filter((it) => it !== name) }), { "aria-label": `Remove the column ${name}` });
  return [
    offered.length > 0 &&
      h("select", { "aria-label": "Add a column", on: { change: add } }, h("option", {}, "Add a column"), offered.map((name) => h("option", { value: name }, name))),
    added.map(remove),
  ];
}

function downloads({ api, visit, draw }, job, rows) {
  const download = async () => {
    Object.assign(visit, { isDownloading: true, downloadError: null });
    draw();
    await api.file(`jobs/${job.id}/download`).then((file) => save(file, `${job.name}.parquet`), (error) => (visit.downloadError = error));
    visit.isDownloading = false;
    draw();
  };
  return h(".actions", {},
    button("These rows as CSV", () => save(csv(rows.columns), `${job.name}.csv`), { disabled: rows ? null : "" }),
    button(visit.isDownloading ? "Downloading…" : "Download Parquet", download, { class: "primary", disabled: visit.isDownloading ? "" : null }));
}

/** A spreadsheet would run a text that begins like a formula, so that gets an apostrophe first. So does one that could pass for the outcome. */
const ESCAPED = /^[=+\-@\t\r']/;

function csv(columns) {
  const quoted = (text) => `"${text.replace(ESCAPED, "'$&").replaceAll('"', '""')}"`;
  const field = (value, kind) => (value === null ? "" : kind === "text" ? quoted(value) : exact(value, kind));
  const lines = columns[0].values.map((_, row) => columns.map(({ values, kind }) => field(values[row], kind)));
  return new Blob(["\ufeff", ...[columns.map(({ name }) => quoted(name)), ...lines].map((line) => `${line.join(",")}\r\n`)], { type: "text/csv" });
}

function save(blob, name) {
  const href = URL.createObjectURL(blob);
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
