// Machines, their nodes and the coordinators, and what has gone wrong with them.

import { percent, plural, size, sum } from "../format.js";
import { byMachine, byName, nodesFigure, troubles } from "../parts/health.js";
import { card, dot, figure, h, legend, note } from "../view.js";

const MOST_LARGE_CELLS = 400;
const MOST_NAMED_MACHINES = 100;
const TIGHT = 0.9;

export function clusterPage({ known, problem, user }) {
  const { nodes, coordinators } = known.status;
  const up = nodes.filter((node) => node.state === "up");
  const limits = up.every((node) => node.memory_limit) && sum(up, (node) => node.memory_limit);
  const fullest = Math.max(...up.map((node) => node.memory / node.memory_limit));
  const leader = !problem && coordinators.find(({ leader }) => leader);
  const standby = ({ id, state }) => dot(state, `${id} ${state === "up" ? "stands by" : `is ${state}`}`);
  return [
    h(".title", {}, h("h1", {}, "Cluster")),
    h(".figures", {},
      nodesFigure(known.status),
      figure("Memory", size(sum(up, (node) => node.memory)), limits ? `of ${size(limits)}` : "",
        note(limits ? `fullest node at ${percent(fullest)}` : up.length > 0 && "no limit is set")),
      figure("Coordinators", `${coordinators.filter(({ state }) => state === "up").length}`, `of ${coordinators.length} up`,
        h(".legend", {}, leader && dot("up", `led by ${leader.id}`), coordinators.filter((it) => !it.leader).map(standby)))),
    machines(known.status),
    known.batches && troubles(known, user),
  ];
}

/** A cell for each node, filled as far as its memory is used: of its limit, or else of the highest peak. */
function machines({ nodes }) {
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
  return card("machines", "Machines",
    [h("span.quiet", {}, `${plural(nodes.length, "node")} on ${where}`), legend(tones.map(([tone, label]) => [tone, 0, label]))],
    h(".racks", {}, racks.map(rack)));
}
