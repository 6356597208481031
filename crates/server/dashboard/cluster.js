// Machines, their nodes, and what has gone wrong with them.

import { count, dot, h, legend, plural, size } from "./view.js";

const MOST_LARGE_CELLS = 96;
const MOST_NAMED_MACHINES = 100;
const TIGHT = 0.9;

const byName = new Intl.Collator("en", { numeric: true }).compare;

function byMachine(nodes) {
  const sorted = [...nodes].sort((a, b) => byName(a.machine, b.machine) || byName(a.id, b.id));
  return [...Map.groupBy(sorted, (node) => node.machine)];
}

export function health({ nodes, under_replicated }) {
  const down = nodes.filter((node) => node.state === "down").length;
  if (down > 0) return dot("degraded", `${plural(down, "node")} down`);
  const slow = nodes.filter((node) => node.slow).length;
  if (slow > 0) return dot("degraded", `${plural(slow, "node")} slow`);
  return under_replicated > 0 ? dot("degraded", "Rebuilding copies") : dot("healthy", "Healthy");
}

/** A cell for each node, filled as far as its memory is used: of its limit, or else of the highest peak. */
export function machines({ nodes }) {
  const groups = byMachine(nodes);
  const highest = Math.max(1, ...nodes.map((node) => node.peak_memory));
  const named = groups.length <= MOST_NAMED_MACHINES;
  const cell = (node) => {
    const used = node.state === "up" && !node.slow ? node.memory / (node.memory_limit ?? highest) : 1;
    const isTight = node.state === "up" && node.memory_limit && used > TIGHT;
    const tone = node.slow && node.state !== "down" ? "slow" : isTight ? "tight" : node.state;
    const state = node.slow ? `${tone}, ${node.slow}` : node.state;
    const memory = size(node.memory) + (node.memory_limit ? ` of ${size(node.memory_limit)}` : "");
    const title = `${node.id} on ${node.machine}: ${state}\n${memory}, peak ${size(node.peak_memory)}`;
    return h(`.node.${tone}`, { title, style: { "--used": `${Math.round(100 * used)}%` } });
  };
  const machine = ([name, own]) => h(".machine", {}, named && h("small", {}, name), h(".nodes", {}, own.map(cell)));
  const tones = [["up", "memory in use"], ["tight", "nearly full, or draining"], ["slow", "slow"], ["joining", "joining"], ["down", "down"]];
  return [
    h(".heading", {},
      h("h2", {}, "Machines"),
      h("span.quiet", {}, `${plural(nodes.length, "node")} on ${count(groups.length)}`),
      legend(tones.map(([tone, label]) => [tone, 0, label]))),
    h(`.machines${nodes.length > MOST_LARGE_CELLS ? ".crowded" : ""}${named ? "" : ".unnamed"}`, {}, groups.map(machine)),
  ];
}

export function recoveries({ nodes, coordinators }, jobs) {
  const line = (tone, subject, what) => h("li", {}, dot(tone, subject), h("span.quiet", {}, ` ${what}`));
  const machine = ([name, own]) => {
    const down = own.filter((node) => node.state === "down").length;
    if (down > 0) return line("down", name, `has ${plural(down, "node")} down`);
    return line("up", name, `is back after ${plural(Math.max(...own.map((node) => node.failures)), "failure")}`);
  };
  const job = ({ state, name, resumed_from }) => line(state, name, `resumed from superstep ${resumed_from.join(", ")}`);
  const lines = [
    ...coordinators.filter(({ state }) => state === "down").map(({ id }) => line("down", id, "is down")),
    ...nodes.filter(({ slow }) => slow).map(({ id, machine, slow }) => line("slow", id, `on ${machine} is slow: ${slow}`)),
    ...byMachine(nodes.filter((node) => node.failures > 0 || node.state === "down")).map(machine),
    ...jobs.filter(({ resumed_from }) => resumed_from.length > 0).map(job),
  ];
  const failed = jobs.filter(({ state }) => state === "failed").length;
  if (failed > 0) lines.push(line("failed", plural(failed, "job"), "failed; the queue says why"));
  const heading = h(".heading", {}, h("h2", {}, "Failures and recoveries"));
  return [heading, lines.length > 0 ? h("ul", {}, lines) : h("p.quiet", {}, "Nothing has failed.")];
}
