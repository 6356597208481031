// What follows from an account's address and from its latest payments.

import { current, largest, nightsOf, snapshotOf, snapshotOfJob } from "./batches.js";

/** In the place of a user's name, for the operator's snapshots. */
const OPERATOR = ".operator";

export const loaderOf = (graph) => graph.user ?? OPERATOR;

/** The part of an address that names a snapshot. */
export const naming = (graph) => ({ graph: graph.name, ...(graph.user && { of: graph.user }) });

/** The address of an account's page. `rest` is an object or a list of pairs, of which empty values are left out. */
export function accountAddress(id, rest = {}) {
  const pairs = (Array.isArray(rest) ? rest : Object.entries(rest)).filter(([, value]) => value);
  return `#${new URLSearchParams([["account", id], ...pairs])}`;
}

/** Gives the address of each account that a job names. If its snapshot has gone, that shows the job's batch beside the current one. */
export function addressesFor(job, { batches, graphs }) {
  const graph = snapshotOfJob(job, batches, graphs);
  return (id) => accountAddress(id, graph ? naming(graph) : { night: job.batch });
}

/** The snapshot that an address names. By default it is that of the latest night with results, or else the one that was loaded last. */
export function chosenSnapshot(route, { batches, graphs }) {
  if (route.has("graph")) return graphs.find(({ name, user }) => name === route.get("graph") && (user ?? null) === route.get("of"));
  const scored = batches.filter((batch) => batch.done > 0 && snapshotOf(batch, graphs));
  const night = largest(current(scored));
  return night ? snapshotOf(night, graphs) : graphs.toSorted((a, b) => a.loaded_at - b.loaded_at).at(-1);
}

/** The batch that an address names. By default it is the latest night on the snapshot that has results, or else its largest batch. */
export function chosenNight(route, batches, graph) {
  if (route.has("night")) return batches.find(({ id }) => `${id}` === route.get("night"));
  const isScored = (batch) => batch.done > 0 && snapshotOf(batch, [graph]);
  return nightsOf(batches).findLast(isScored) ?? largest(batches.filter(isScored));
}

/** The edge columns that can say which payments are the latest. The first is the one by which the nodes keep them in order. */
export function timeColumns({ edge_columns }) {
  const ofKind = (wanted) => edge_columns.filter(({ kind }) => kind === wanted).map(({ name }) => name);
  return [...ofKind("timestamp"), ...ofKind("date"), ...ofKind("integer").reverse()];
}

/** The edge columns that can say how much was paid. */
export function amountColumns({ edge_columns }) {
  const ofKind = (wanted) => edge_columns.filter(({ kind }) => kind === wanted).map(({ name }) => name);
  return [...ofKind("float"), ...ofKind("integer")];
}

/**
 * The payments in the nodes' answers for each side of an account, the latest first. Each has its `side`, the `other` account,
 * its `time` and `amount` or nulls, and the `columns` and the `row` that hold the rest.
 */
export function paymentsOf(sides, time, amount) {
  const ofSide = ([side, { columns }]) => {
    const [times, amounts] = [time, amount].map((wanted) => columns.find(({ name }) => name === wanted)?.values);
    const payment = (other, row) => ({ side, other: `${other}`, time: times?.[row] ?? null, amount: amounts?.[row] ?? null, columns, row });
    return columns[side === "in" ? 0 : 1].values.map(payment);
  };
  const laterFirst = (a, b) => (a.time === null || b.time === null ? (a.time === null) - (b.time === null) : Number(BigInt(b.time) - BigInt(a.time)));
  return Object.entries(sides).flatMap(ofSide).sort(laterFirst);
}

/** For each account in some payments, its `id`, its `latest` payment, and their `count` and `sum` in all and on each side. The largest come first. */
export function counterpartiesOf(payments) {
  const tally = (own) => ({ count: own.length, sum: own.reduce((sum, { amount }) => sum + (Number(amount) || 0), 0) });
  const counterparty = ([id, own]) => {
    const [received, sent] = ["in", "out"].map((side) => tally(own.filter((payment) => payment.side === side)));
    return { id, latest: own[0], ...tally(own), in: received, out: sent };
  };
  return [...Map.groupBy(payments, ({ other }) => other)].map(counterparty).sort(largerFirst);
}

export const largerFirst = (a, b) => Math.abs(b.sum) - Math.abs(a.sum) || b.count - a.count;
