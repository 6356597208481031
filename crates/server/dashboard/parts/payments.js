// An account's latest payments: as a picture, by counterparty, and one by one. A hub costs no more than any other account.

import { accountAddress, amountColumns, counterpartiesOf, naming, paymentsOf, timeColumns } from "../accounts.js";
import { count, distinguished, plural, readable } from "../format.js";
import { card, choices, empty, failure, h, note, pending, select } from "../view.js";
import { cells, titles, valueOf } from "./cells.js";
import { flow } from "./flow.js";
import { longTable } from "./jobs.js";
import { isNarrow } from "./picture.js";

/** How many payments may be fetched of each side. */
const DEPTHS = [200, 1000, 5000];
/** So many of the accounts that the viewer has come through stay in the address. */
const LONGEST_TRAIL = 12;
const [LONGEST_ID, LONGEST_ID_IF_NARROW] = [36, 12];

const namesOf = (ids) => distinguished(ids, isNarrow() ? LONGEST_ID_IF_NARROW : LONGEST_ID);

/** What an address keeps from one account to the next. */
const CHOICES = ["night", "where", "time", "amount", "latest"];

/** The three cards. `ask` gives the session's answer to a question about the snapshot. */
export function payments(session, graph, id, ask) {
  const { route } = session.visit;
  const chosen = (name, offered) => offered.find((it) => `${it}` === route.get(name)) ?? offered[0];
  const latest = chosen("latest", DEPTHS);
  const time = chosen("time", timeColumns(graph));
  const amounts = amountColumns(graph).filter((name) => name !== time);
  const amount = chosen("amount", amounts);
  const answers = ["in", "out"].map((direction) => ask("edges", { at: [id], latest, time, direction, edge_where: route.get("where") }));

  const trail = route.getAll("via");
  const kept = [...Object.entries(naming(graph)), ...CHOICES.map((name) => [name, route.get(name)])];
  const addressAfter = (other, before) => accountAddress(other, [...kept, ...before.slice(-LONGEST_TRAIL).map((it) => ["via", it])]);
  const address = (other) => addressAfter(other, [...trail, id]);
  const pick = (name, label, offered, current, text) =>
    offered.length > 1 && select(label, offered.map((it) => [it, text(it)]), current, (it) => session.chooseInAddress({ [name]: it }));
  const controls = h(".controls", {},
    h("form.filter", { on: { submit: ({ target }) => session.chooseInAddress({ where: target.where.value.trim() }) } },
      h("input", { name: "where", type: "text", value: route.get("where") ?? "", placeholder: amount ? `Filter, as in ${amount} > 1000` : "Filter, in SQL", "aria-label": "Only payments where", autocomplete: "off" })),
    pick("latest", "How many", DEPTHS, latest, (it) => `${time ? "latest" : "any"} ${count(it)}`),
    pick("time", "Latest by", timeColumns(graph), time, (it) => `by ${it}`),
    pick("amount", "Sum of", amounts, amount, (it) => `sum of ${it}`));
  const frame = (...content) => card("flow", "Money in and out", trail.length > 0 && crumbs(trail, id, addressAfter), controls, content);

  const error = answers.find((answer) => answer.error && !answer.value)?.error;
  if (answers.some((answer) => !answer.value)) return { flow: frame(error ? failure(error) : pending("The nodes are picking its payments")) };
  // An answer of several pages is in no order, so its first would not be the latest.
  if (answers.some(({ value }) => value.next)) return { flow: frame(failure({ message: "These payments are too wide to show so many. Choose fewer, or use phantom edges." })) };
  const [received, sent] = answers.map(({ value }) => value);
  const all = paymentsOf({ in: received, out: sent }, time, amount);
  if (all.length === 0) return { flow: frame(empty(route.has("where") ? "None of its payments passes that filter" : "It has no payments")) };

  const extent = ({ columns: [{ values: { length } }] }, what) => `${length < latest ? "all" : time ? "the latest" : "some"} ${count(length)} ${what}`;
  const basis = `From ${extent(received, "received")} and ${extent(sent, "sent")}${route.has("where") ? " that pass the filter" : ""}.`;
  const others = counterpartiesOf(all);
  const names = new Map(namesOf(others.map((it) => it.id)).map((name, at) => [others[at].id, name]));
  const link = (other) => h("a.id", { href: address(other), title: other }, names.get(other));
  return {
    flow: frame(flow(id, others, amount, trail.at(-1), address), note(basis, amount && " Numbers of payments are in brackets.", " Choose an account to follow the money.")),
    counterparties: counterparties(session, others, time, amount, link),
    list: list(session, all, latest, link),
  };
}

/** The accounts that the viewer has come through. */
function crumbs(trail, id, addressAfter) {
  const names = namesOf([...trail, id]);
  const crumb = (other, at) => [h("a.id", { href: addressAfter(other, trail.slice(0, at)), title: other }, names[at]), h("span.quiet", {}, "›")];
  return h("nav.chips", { "aria-label": "Accounts so far" }, trail.map(crumb), h("strong", {}, names.at(-1)));
}

function counterparties(session, others, time, amount, link) {
  const timeOf = ({ columns, row }) => valueOf(columns.find(({ name }) => name === time), row);
  const side = ({ count: payments, sum }) => [
    h("td.number", { class: amount ? "number wide" : null }, payments > 0 ? count(payments) : "–"),
    amount && h("td.number", {}, payments > 0 ? readable(sum, "float") : "–"),
  ];
  const line = (other) =>
    h("tr", { "data-key": other.id },
      h("td", {}, link(other.id)), side(other.in), side(other.out), time && h("td.quiet.wide", {}, timeOf(other.latest)));
  const titlesOf = (word) => (amount ? [[word, "number wide"], [`${word}: ${amount}`, "number"]] : [[word, "number"]]);
  const columns = ["Account", ...titlesOf("Received"), ...titlesOf("Sent"), ...(time ? [[`Latest ${time}`, "wide"]] : [])];
  return card("counterparties", "Counterparties", h("span.quiet", {}, plural(others.length, "account")), longTable(session, "Counterparties", columns, others, line));
}

function list(session, all, latest, link) {
  const side = session.visit.route.get("side") ?? "";
  // Beyond so many, one side's payments may be missing from among the other's.
  const shown = all.filter((payment) => payment.side === side || !side).slice(0, latest);
  const noIds = () => false;
  const line = ({ side, other, columns, row }) =>
    h("tr", {}, h("td", {}, h("span.quiet.side", {}, side === "in" ? "from " : "to "), link(other)), cells(columns.slice(2), row, noIds));
  return card("payments", "Payments",
    choices("Side", [["", "all"], ["in", "received"], ["out", "sent"]], side, (side) => session.chooseInAddress({ side })),
    shown.length > 0 ? longTable(session, "Payments", ["Account", ...titles(all[0].columns.slice(2), noIds)], shown, line) : empty("There are none"));
}
