// Machines, their nodes, the snapshots on them, and what has gone wrong with them.

import { inState } from "./night.js";
import { count, dot, h, legend, moment, percent, plural, size } from "./view.js";

const MOST_LARGE_CELLS = 96;
const MOST_NAMED_MACHINES = 100;
const TIGHT = 0.9;

const byName = new Intl.Collator("en", { numeric: true }).compare;

function byMachine(nodes) {
  const sorted = [...nodes].sort((a, b) => byName(a.machine, b.machine) || byName(a.id, b.id));
  return [...Map.groupBy(sorted, (node) => node.machine)];
}

/** The gravest thing that is wrong. */
export function health({ status, all = [], graphs = [] }) {
  const { nodes, coordinators, under_replicated, set_aside, waiting } = status;
  const some = (items, noun, what = "") => items.length > 0 && `${plural(items.length, noun)} ${what}`.trim();
  const isDown = ({ state }) => state === "down";
  const lost = [some(graphs.filter((graph) => graph.lost), "snapshot"), some(inState(all, "unreadable"), "result")].filter(Boolean);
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

/** A cell for each node, filled as far as its memory is used: of its limit, or else of the highest peak. */
export function machines({ nodes }) {
  const groups = byMachine(nodes);
  const highest = Math.max(1, ...nodes.map((node) => node.peak_memory));
  const named = groups.length <= MOST_NAMED_MACHINES;
  const cell = (node) => {
    const hindrance = node.state !== "down" && (node.left_out ?? node.slow);
    const used = node.state === "up" && !hindrance ? node.memory / (node.memory_limit ?? highest) : 1;
    const isTight = node.state === "up" && node.memory_limit && used > TIGHT;
    const tone = hindrance ? "slow" : isTight ? "tight" : node.state;
    const state = hindrance ? `${node.state}, but ${hindrance}` : node.state;
    const memory = size(node.memory) + (node.memory_limit ? ` of ${size(node.memory_limit)}` : "");
    const title = `${node.id} on ${node.machine}: ${state}\n${memory}, peak ${size(node.peak_memory)}`;
    return h(`.node.${tone}`, { title, style: { "--used": `${Math.round(100 * used)}%` } });
  };
  const machine = ([name, own]) => h(".machine", {}, named && h("small", {}, name), h(".nodes", {}, own.map(cell)));
  const tones = [["up", "memory in use"], ["tight", "nearly full, or draining"], ["slow", "slow, or given no work"], ["joining", "joining"], ["down", "down"]];
  const racks = [...Map.groupBy(groups, ([, [node]]) => node.rack ?? "")].sort(([a], [b]) => byName(a, b));
  const namedRacks = racks.filter(([name]) => name).length;
  const rack = ([name, own]) =>
    h(".rack", {},
      namedRacks > 0 && h("h3", {}, name || "In no rack"),
      h(`.machines${nodes.length > MOST_LARGE_CELLS ? ".crowded" : ""}${named ? "" : ".unnamed"}`, {}, own.map(machine)));
  const where = plural(groups.length, "machine") + (namedRacks > 0 ? ` in ${plural(namedRacks, "rack")}` : "");
  return [
    h(".heading", {},
      h("h2", {}, "Machines"),
      h("span.quiet", {}, `${plural(nodes.length, "node")} on ${where}`),
      legend(tones.map(([tone, label]) => [tone, 0, label]))),
    h(".racks", {}, racks.map(rack)),
  ];
}

const line = (tone, subject, what) => h("li", {}, dot(tone, subject), h("span.quiet", {}, ` ${what}`));

const list = (title, lines, otherwise) => [
  h(".heading", {}, h("h2", {}, title)),
  lines.length > 0 ? h("ul", {}, lines) : h("p.quiet", {}, otherwise),
];

export function snapshots({ loads, graphs }) {
  const load = ({ name, progress, waiting, submitted_at }) =>
    line(waiting ? "queued" : "running", name, `is ${percent(progress)} loaded, asked for on ${moment(submitted_at)}${waiting ? `: ${waiting}` : ""}`);
  const graph = ({ name, lost, vertices, edges, bytes, loaded_at }) => {
    const facts = `has ${count(vertices)} ${vertices === 1 ? "vertex" : "vertices"} and ${plural(edges, "edge")} in ${size(bytes)}`;
    return lost ? line("down", name, "cannot be read") : line("up", name, facts + (loaded_at ? `, loaded on ${moment(loaded_at)}` : ""));
  };
  const newestFirst = graphs.toSorted((a, b) => b.loaded_at - a.loaded_at);
  return list("Snapshots", [...loads.map(load), ...newestFirst.map(graph)], "There is none that you may use.");
}

/** `jobs` are those of the period that is shown. Failures among the others are counted too. */
export function recoveries({ status, all, graphs }, jobs) {
  const { nodes, coordinators, racks_with_both_copies, set_aside } = status;
  const machine = ([name, own]) => {
    const down = own.filter((node) => node.state === "down").length;
    if (down > 0) return line("down", name, `has ${plural(down, "node")} down`);
    return line("up", name, `is back after ${plural(Math.max(...own.map((node) => node.failures)), "failure")}`);
  };
  const job = ({ state, name, resumed_from }) => line(state, name, `resumed from superstep ${resumed_from.join(", ")}`);
  const some = (amount, noun, what) => amount > 0 && line("failed", plural(amount, noun), what);
  const failed = inState(jobs, "failed").length;
  const lines = [
    ...graphs.filter(({ lost }) => lost).map(({ name }) => line("down", name, "cannot be read: both copies of a shard are lost or down")),
    some(inState(all, "unreadable").length, "result", "cannot be read: both copies of a part are lost or down"),
    some(failed, "job", "failed; the queue says why"),
    some(inState(all, "failed").length - failed, "earlier job", "failed"),
    ...set_aside.map(({ record, reason }) => line("degraded", record, `is set aside: ${reason}`)),
    ...racks_with_both_copies.map((rack) => line("degraded", rack, "holds both copies of some data, which would be lost with it")),
    ...nodes.filter(({ left_out }) => left_out).map(({ id, machine, left_out }) => line("slow", id, `on ${machine} is given no work: ${left_out}`)),
    ...coordinators.filter(({ state }) => state === "down").map(({ id }) => line("down", id, "is down")),
    ...nodes.filter(({ slow }) => slow).map(({ id, machine, slow }) => line("slow", id, `on ${machine} is slow: ${slow}`)),
    ...byMachine(nodes.filter((node) => node.failures > 0 || node.state === "down")).map(machine),
    ...jobs.filter(({ resumed_from }) => resumed_from.length > 0).map(job),
  ];
  return list("Failures and recoveries", lines.filter(Boolean), "Nothing has failed.");
}
