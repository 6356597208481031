// Lists the rings through one vertex of a `cycles` job's result, from the payments between the members around it.

import { snapshotOfJob } from "./batches.js";

/** No more payments than this are fetched, and no more paths are followed. */
const MOST_PAYMENTS = 500_000;
const MOST_PATHS = 1_000_000;
const IDS_AT_ONCE = 10_000;
const PAYMENTS_A_STEP = 10;

const tooMany = (vertex) => ({ kind: "refused", message: `There are too many payments around ${vertex} to draw its ring.` });

/** The steps of each ring of this `length` through `vertex`, from each start at which it is in the job's time order. */
export async function ringsThrough(api, job, vertex, length) {
  const { columns, payments } = await paymentsAround(api, job, vertex, length);
  const byPayer = new Map([...Map.groupBy(payments, ([src]) => src)].map(([src, own]) => [src, Map.groupBy(own, ([, dst]) => dst)]));
  const step = (rows) => ({
    from: rows[0][0],
    to: rows[0][1],
    columns: columns.map((column, at) => ({ ...column, values: rows.slice(0, PAYMENTS_A_STEP).map((row) => row[at]) })),
    has_more: rows.length > PAYMENTS_A_STEP,
  });
  let paths = 0;
  function* extend(path, legs) {
    if (++paths > MOST_PATHS) throw tooMany(vertex);
    const payees = byPayer.get(path.at(-1)) ?? new Map();
    if (path.length < length) {
      for (const [payee, rows] of payees) if (!path.includes(payee)) yield* extend([...path, payee], [...legs, rows]);
    } else if (payees.has(vertex)) {
      const ring = [...legs, payees.get(vertex)];
      const fromEach = ring.map((_, start) => inTimeOrder([...ring.slice(start), ...ring.slice(0, start)], job.spec, columns));
      yield* fromEach.filter(Boolean).map((taken) => taken.map(step));
    }
  }
  return extend([vertex], []);
}

/** The payments between members that could be on such a ring. Each has an end less than half of the way round. */
async function paymentsAround(api, job, vertex, length) {
  const loaded_by = (await api.get("graphs")).find(({ name }) => name === job.graph)?.user;
  const members = new Set([vertex]);
  const asked = new Set([vertex]);
  const visited = new Set();
  const payments = [];
  let columns;
  for (let distance = 0; 2 * distance < length; distance++) {
    for (const at of inGroups([...members].filter((id) => !visited.has(id)))) {
      let after;
      do {
        const request = { at, edge_where: job.spec.edge_where, limit: Number.MAX_SAFE_INTEGER, after, loaded_by };
        ({ columns, next: after } = await api.post(`graphs/${encodeURIComponent(job.graph)}/edges`, request));
        for (const row of rowsOf(columns)) if (!visited.has(row[0]) && !visited.has(row[1])) payments.push(row);
        if (payments.length > MOST_PAYMENTS) throw tooMany(vertex);
      } while (after);
      at.forEach((id) => visited.add(id));
    }
    for (const ids of inGroups(payments.flatMap((row) => row.slice(0, 2)).filter((id) => !asked.has(id) && asked.add(id)))) {
      const found = (await api.post(`jobs/${job.id}/rows`, { ids })).columns.filter(({ name }) => ["id", "length"].includes(name));
      for (const [id, least] of rowsOf(found)) if (least <= length) members.add(id);
    }
  }
  // The payments were asked for by the snapshot's name, which a later one may have taken.
  if (!snapshotOfJob(job, await api.get(`batches?after=${job.id - 1}`), await api.get("graphs"))) {
    throw { kind: "not_found", message: "The snapshot that the job ran on has been removed, and its payments with it." };
  }
  return { columns, payments: payments.filter(([src, dst]) => members.has(src) && members.has(dst)) };
}

const rowsOf = (columns) => columns[0].values.map((_, row) => columns.map(({ values }) => values[row]));

const inGroups = (ids) => Map.groupBy(ids, (_, at) => Math.floor(at / IDS_AT_ONCE)).values();

/** Those of each leg's payments that a job could have taken one after the other, if there are such. */
function inTimeOrder(legs, { time, ties, window }, columns) {
  if (!time) return legs;
  const bare = time.replace(/^[\s(]+|[\s)]+$/g, "");
  const at = columns.findIndex(({ name }) => [name, `"${name.replaceAll('"', '""')}"`].some((it) => it === time.trim() || it === bare));
  if (at < 0) return null;
  const times = legs.map((rows) => rows.filter((row) => row[at] !== null).map((row) => BigInt(row[at])).sort((a, b) => Number(a - b)));
  const longest = window == null ? Infinity : BigInt(window) * (columns[at].kind === "timestamp" ? 1_000_000n : 1n);
  for (const first of times[0]) {
    const taken = [first];
    for (const later of times.slice(1)) taken.push(later.find((it) => (ties ? it >= taken.at(-1) : it > taken.at(-1))));
    if (!taken.includes(undefined) && taken.at(-1) - first <= longest) {
      return legs.map((rows, leg) => rows.filter((row) => row[at] !== null && BigInt(row[at]) === taken[leg]));
    }
  }
  return null;
}
