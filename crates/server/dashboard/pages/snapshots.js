// The snapshots that the viewer may use, and their loads that run or have failed.

import { snapshotOf } from "../batches.js";
import { count, moment, setting, size, time } from "../format.js";
import { runningLoads } from "../parts/loads.js";
import { card, dot, empty, facts, h } from "../view.js";

const MOST_LINKED_BATCHES = 12;

export function snapshotsPage(session) {
  const { graphs, batches, loads, failedLoads } = session.known;
  const failed = ({ name, user, age_seconds, error }) =>
    h("li", {}, dot("failed", name && [h("strong", {}, name), ": "], error), h("span.quiet", {}, ` ${age_seconds < 120 ? "Just now" : `${time(age_seconds)} ago`}, by ${user ?? "the operator"}`));
  return [
    h(".title", {}, h("h1", {}, "Snapshots")),
    runningLoads(session),
    failedLoads.length > 0 && card("failed-loads", "Loads of the last day that did not succeed", null, h("ul", {}, failedLoads.map(failed))),
    graphs.toSorted((a, b) => b.loaded_at - a.loaded_at).map((graph) => snapshot(graph, batches.filter((batch) => snapshotOf(batch, [graph])))),
    graphs.length + loads.length === 0 &&
      empty("There is no snapshot that you may use", "Load one with ", h("code", {}, "phantom load NAME --edges PATH"), ", or ask the operator for a grant."),
  ];
}

function snapshot(graph, batches) {
  const { name, user, lost, loaded_at, reused } = graph;
  const number = (title, amount) => h("div", {}, h("h3", {}, title), h("strong", {}, amount));
  const chips = (columns) => h(".chips", {}, columns.map((column) => h("span.chip", {}, column.name, h("small", {}, column.kind))));
  const kept = [reused.placement && "the placement", reused.input_bytes > 0 && `${size(reused.input_bytes)} of input`].filter(Boolean);
  const { files, generated, versions } = graph.source ?? {};
  const given = Object.entries({ ...files, ...generated, versions }).filter(([, value]) => value && setting(value));
  const link = ({ id }) => h("a", { href: `#batch=${id}` }, `${id}`);
  return card(user ? `snapshot-${name}/${user}` : `snapshot-${name}`, name,
    [h("span.quiet", {}, `loaded by ${user ?? "the operator"}${loaded_at ? ` on ${moment(loaded_at)}` : ""}`), lost ? dot("down", "cannot be read") : dot("up", "ready")],
    h(".numbers", {},
      number("Vertices", count(graph.vertices)),
      number("Edges", count(graph.edges)),
      number("Rows", count(graph.rows)),
      number("One copy", size(graph.bytes)),
      number("Loaded in", time(graph.load_seconds))),
    facts([
      graph.columns.length > 0 && ["Vertex columns", chips(graph.columns)],
      graph.edge_columns.length > 0 && ["Edge columns", chips(graph.edge_columns)],
      given.length > 0 && ["Source", h("code", {}, setting(Object.fromEntries(given)))],
      kept.length > 0 && ["Reused", kept.join(" and ")],
      batches.length > 0 && ["Latest batches", h(".chips", {}, batches.slice(-MOST_LINKED_BATCHES).reverse().map(link))],
    ]),
    graph.warnings.map((warning) => h("p.warning", {}, warning)));
}
