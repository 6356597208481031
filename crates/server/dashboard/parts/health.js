// What is wrong with the cluster, in one phrase and in full.

import { current } from "../batches.js";
import { count, plural, sum } from "../format.js";
import { card, dot, figure, h, note } from "../view.js";

export const byName = new Intl.Collator("en", { numeric: true }).compare;

export function byMachine(nodes) {
  const sorted = [...nodes].sort((a, b) => byName(a.machine, b.machine) || byName(a.id, b.id));
  return [...Map.groupBy(sorted, (node) => node.machine)];
}

/** The gravest thing that is wrong. */
export function health({ status, batches = [], graphs = [] }) {
  const { nodes, coordinators, under_replicated, set_aside, waiting } = status;
  const some = (items, noun, what = "") => items.length > 0 && `${plural(items.length, noun)} ${what}`.trim();
  const isDown = ({ state }) => state === "down";
  const unreadable = sum(batches, (batch) => batch.unreadable);
  const lost = [some(graphs.filter((graph) => graph.lost), "snapshot"), unreadable > 0 && plural(unreadable, "result")].filter(Boolean);
  if (lost.length > 0) return dot("down", `${lost.join(" and ")} cannot be read`);
  if (waiting) return dot("down", "The leader waits for machines");
  const trouble =
    some(nodes.filter(isDown), "node", "down") ||
    some(nodes.filter((node) => node.left_out), "node", "given no work") ||
    some(nodes.filter((node) => node.slow), "node", "slow") ||
    some(coordinators.filter(isDown), "coordinator", "down") ||
    some(set_aside, "record", "set aside") ||
    (under_replicated > 0 && "Copies are missing") ||
    (!nodes.some(({ state }) => state === "up") && "No node is up");
  return trouble ? dot("degraded", trouble) : dot("healthy", "Healthy");
}

export const nodesFigure = ({ nodes, under_replicated }) =>
  figure("Nodes", count(nodes.filter((node) => node.state === "up").length), `of ${count(nodes.length)} up`,
    note(under_replicated ? `${plural(under_replicated, "part")} without two separate copies` : "no copy is missing"));

const line = (tone, subject, ...what) => h("li", {}, dot(tone, subject), h("span.quiet", {}, " ", what));

export function troubles({ status, batches, graphs, failedLoads }, user) {
  const { nodes, coordinators, racks_with_both_copies, set_aside } = status;
  const machine = ([name, own]) => {
    const down = own.filter((node) => node.state === "down").length;
    if (down > 0) return line("down", name, `has ${plural(down, "node")} down`);
    return line("up", name, `is back after ${plural(Math.max(...own.map((node) => node.failures)), "failure")}`);
  };
  const some = (amount, noun, ...what) => amount > 0 && line("failed", plural(amount, noun), what);
  const total = (among, name) => sum(among, (batch) => batch[name]);
  const failed = total(current(batches), "failed");
  const resumes = total(current(batches), "resumes");
  const lines = [
    ...graphs.filter(({ lost }) => lost).map(({ name }) => line("down", name, "cannot be read: both copies of a shard are lost or down")),
    some(total(batches, "unreadable"), "result", "cannot be read: both copies of a part are lost or down"),
    some(failedLoads.length, "load", "did not succeed in the last day. ", h("a", { href: "#snapshots" }, "See why")),
    some(failed, "job", "failed; the list of jobs says why"),
    some(total(batches, "failed") - failed, "earlier job", "failed. ", h("a", { href: "#nights" }, "See when")),
    ...set_aside.map(({ record, reason }) => line("degraded", record, `is set aside: ${reason}`)),
    ...racks_with_both_copies.map((rack) => line("degraded", rack, "holds both copies of some data, which would be lost with it")),
    ...nodes.filter(({ left_out }) => left_out).map(({ id, machine, left_out }) => line("slow", id, `on ${machine} is given no work: ${left_out}`)),
    ...coordinators.filter(({ state }) => state === "down").map(({ id }) => line("down", id, "is down")),
    ...nodes.filter(({ slow }) => slow).map(({ id, machine, slow }) => line("slow", id, `on ${machine} is slow: ${slow}`)),
    ...byMachine(nodes.filter((node) => node.failures > 0 || node.state === "down")).map(machine),
    resumes > 0 && line("running", plural(resumes, "restart"), "of jobs, after a fault or to run them elsewhere"),
  ].filter(Boolean);
  return card("troubles", "Failures and recoveries", null, lines.length > 0 ? h("ul", {}, lines) : note(user ? "No machine has failed, and nothing of yours." : "Nothing has failed."));
}
