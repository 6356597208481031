// Finds the steps of a path or a ring through a vertex.

import { ringsThrough } from "./rings.js";

/** How many vertices are tried as the start of a member's ring. Each takes a search. */
const MOST_STARTS = 64;

/**
 * With `members` or `paths`, a vertex has its row because of a ring that may start elsewhere. That ring has the row's length, and is
 * one of the shortest of a source. `tell` is given what is being waited for. The same `key` follows the same searches.
 */
export async function stepsThrough(api, job, vertex, key, tell) {
  const from = async (to, number) => {
    for (;;) {
      const answer = await api.post(`jobs/${job.id}/trace?wait=1`, { key: `${key}-${number}`, to });
      if (answer.state === "done") return answer;
      tell(answer.waiting && `The search is queued: ${answer.waiting}`);
    }
  };
  if (job.algorithm !== "cycles" || !(job.spec.members || job.spec.paths)) return from(vertex, 0);
  const { columns } = await api.post(`jobs/${job.id}/rows`, { ids: [vertex] });
  const [id, length] = ["id", "length"].map((wanted) => columns.find(({ name }) => name === wanted).values[0]);
  if (id === undefined) throw { kind: "not_found", message: `${vertex} has no row in this result.` };

  const shortest = new Map();
  const isStart = async (start) => {
    if (!shortest.has(start)) {
      shortest.set(start, await from(start, shortest.size).catch((error) => (error.kind === "not_found" ? null : Promise.reject(error))));
    }
    return shortest.get(start)?.steps.length === length;
  };
  if (job.spec.members && (await isStart(id))) return shortest.get(id);
  for (const steps of await ringsThrough(api, job, id, length)) {
    if (await isStart(steps[0].from)) return { steps };
    if (shortest.size === MOST_STARTS) break;
  }
  throw { kind: "refused", message: `${vertex} is on a ring of ${length} steps, but the source of that ring was not found nearby.` };
}
