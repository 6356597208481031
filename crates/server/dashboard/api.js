// Calls of the public API, with the viewer's own token.

/** In milliseconds: for a poll, and for what the nodes must work on. */
const [QUICK, SLOW] = [10_000, 120_000];
const AT_WORK = "Phantom-At-Work";

/** Whether the same request may succeed later. An error with no `kind` means that no answer came. */
export const isPassing = ({ kind }) => [undefined, "busy", "not_leader", "unavailable"].includes(kind);

export const freshKey = () => crypto.getRandomValues(new BigUint64Array(2)).join("-");

/** Keeps the digits of an integer, such as a vertex's id, if a double would round it. */
function keepIdsExact(_, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded ? (context?.source ?? "a number too large for this browser") : value;
}

async function asJson(response) {
  const text = await response.text();
  // A reviver makes parsing several times slower, and a list of jobs needs none.
  return JSON.parse(text, /\d{16}/.test(text) ? keepIdsExact : undefined);
}

/** Gives up once nothing has come for as long as `patience`: no byte, and no word that the nodes are at work on the answer. */
async function send(token, path, body, patience, read) {
  const silence = new AbortController();
  let timer;
  const waitAnew = () => {
    clearTimeout(timer);
    timer = setTimeout(() => silence.abort(), patience);
  };
  const watched = new TransformStream({
    transform(bytes, output) {
      waitAnew();
      output.enqueue(bytes);
    },
  });
  const key = freshKey();
  const askAfter = async () => {
    const word = await fetch("readyz", { headers: { [AT_WORK]: key }, cache: "no-store", signal: AbortSignal.timeout(QUICK) }).catch(() => null);
    if (word?.headers.has(AT_WORK)) waitAnew();
  };
  const asking = setInterval(askAfter, SLOW / 4);
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json", "Idempotency-Key": key, "Phantom-Try": key };
  const request = { method: body ? "POST" : "GET", headers, body: JSON.stringify(body), signal: silence.signal };
  let response, answer;
  try {
    waitAnew();
    response = await fetch(`v1/${path}`, { ...request, cache: "no-store" });
    answer = await (response.ok ? read : asJson)(new Response(response.body.pipeThrough(watched), { headers: response.headers }));
  } catch {
    throw { message: "The coordinator does not answer" };
  } finally {
    clearInterval(asking);
    clearTimeout(timer);
  }
  if (!response.ok) throw answer;
  return answer;
}

/** Each call throws the API's error. */
export const connect = (token) => ({
  get: (path) => send(token, path, undefined, path.startsWith("jobs?") ? SLOW : QUICK, asJson),
  post: (path, body = {}) => send(token, path, body, SLOW, asJson),
  file: (path) => send(token, path, undefined, SLOW, (response) => response.blob()),
});
