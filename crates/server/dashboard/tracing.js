// Finds the steps of a path or a ring through a vertex.

/** How many vertices are tried as the start of a member's ring. Each takes a search. */
const MOST_STARTS = 16;

/**
 * With `members`, a vertex may lie on a ring that starts elsewhere. So its payers in the result are tried next, and then theirs.
 * `tell` is given what is being waited for. The same `key` follows the same searches.
 */
export async function stepsThrough(api, job, vertex, key, tell) {
  const from = async (to, number) => {
    for (;;) {
      const answer = await api.post(`jobs/${job.id}/trace?wait=1`, { key: `${key}-${number}`, to });
      if (answer.state === "done") return answer;
      tell(answer.waiting && `The search is queued: ${answer.waiting}`);
    }
  };
  if (!job.spec.members) return from(vertex, 0);
  const starts = await inResult(api, job, [vertex]);
  for (let i = 0; i < Math.min(starts.length, MOST_STARTS); i++) {
    const ring = await from(starts[i], i).catch((error) => (error.kind === "not_found" ? null : Promise.reject(error)));
    if (ring?.steps.some((step) => step.to === starts[0])) return ring;
    const [src, dst] = (await api.post(`graphs/${encodeURIComponent(job.graph)}/edges`, { at: [starts[i]], edge_where: job.spec.edge_where })).columns;
    const payers = src.values.filter((payer, row) => dst.values[row] === starts[i] && !starts.includes(payer));
    starts.push(...(await inResult(api, job, payers.sort())));
  }
  throw { kind: "not_found", message: `No ring through ${vertex} starts at any of the ${MOST_STARTS} nearest members before it.` };
}

const inResult = async (api, job, ids) => (await api.post(`jobs/${job.id}/rows`, { ids })).columns[0].values;
