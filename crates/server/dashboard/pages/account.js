// One account: who has paid it and whom it has paid, its properties, and its rows in a night's results.

import { accountAddress, chosenSnapshot, loaderOf, naming } from "../accounts.js";
import { moment } from "../format.js";
import { inFull, valueOf } from "../parts/cells.js";
import { payments } from "../parts/payments.js";
import { scores } from "../parts/scores.js";
import { card, empty, facts, failure, h, note, pending, select } from "../view.js";

export function accountPage(session) {
  const { api, known, visit: { subject: id, route } } = session;
  const graph = chosenSnapshot(route, known);
  const heading = title(session, graph);
  if (known.graphs.length === 0) return [heading, empty("There is no snapshot that you may use", "Load one, or ask the operator for a grant.")];
  if (!graph) return [heading, empty(`The snapshot ${route.get("graph")} has been removed${session.user ? ", or is not granted to you" : ""}`, "Choose another above.")];
  if (!id) return [heading, empty("Look up an account", "Type its id above. Every id on any page leads here too.")];

  /** The session's answer to a question about the snapshot. */
  const ask = (path, question, version = "") => {
    const request = { ...question, loaded_by: loaderOf(graph) };
    const name = JSON.stringify([graph.name, graph.loaded_at, graph.columns, graph.edge_columns, path, request]);
    return session.answer(name, version, () => api.post(`graphs/${encodeURIComponent(graph.name)}/${path}`, request));
  };
  const { value: vertex, error } = ask("vertex", { id });
  if (["not_found", "invalid"].includes(error?.kind)) return [heading, empty(`${graph.name} has no account ${id}`, "Check the id, or choose another snapshot above.")];
  const { flow, counterparties, list } = payments(session, graph, `${vertex?.id ?? id}`, ask);
  return [
    heading,
    h(".columns", {},
      h("div", {}, flow, counterparties),
      h("div", {}, properties(vertex, error), scores(session, graph, id, ask))),
    list,
  ];
}

function title({ known: { graphs }, visit: { subject: id } }, graph) {
  const label = (it) => (it.user ? `${it.name} of ${it.user}` : it.name);
  const options = graphs.toSorted((a, b) => b.loaded_at - a.loaded_at).map((it) => [it, label(it)]);
  const lookUp = ({ target }) => location.assign(accountAddress(target.account.value.trim(), graph && naming(graph)));
  return h(".title", {},
    id && h("span.quiet", {}, "Account"),
    h("h1", {}, id || "Accounts"),
    h(".actions", {},
      options.length > 0 && select("Snapshot", options, graph, (it) => location.assign(accountAddress(id, naming(it))), graph?.loaded_at && `Loaded on ${moment(graph.loaded_at)}`),
      h("form", { on: { submit: lookUp } },
        h("input", { name: "account", type: "search", placeholder: "Look up an account", "aria-label": "Look up an account", autocomplete: "off" }))));
}

function properties(vertex, error) {
  const content = () => {
    if (!vertex) return error ? failure(error) : pending("Looking it up");
    if (vertex.properties.length === 0) return note("The snapshot has no vertex column that you may read.");
    return facts(vertex.properties.map((column) => [column.name, h("span", { title: inFull(column, 0) }, valueOf(column, 0))]));
  };
  return card("properties", "Properties", null, content());
}
