// Calls to the site that served the page.

export class Refusal extends Error {
  constructor(status, reason) {
    super(reason);
    this.status = status;
  }
}

export const sleep = (wallS) => new Promise((wake) => setTimeout(wake, 1000 * wallS));
// A browser tidies the segments "." and ".." away, even if they are escaped. The API takes them after a DEL.
export const jobPath = (key) => `jobs/${/^\.\.?$/.test(key) ? "%7F" : ""}${encodeURIComponent(key)}`;

/** The call is given up after `limitWallS`, or else by `signal`. */
export async function call(path, limitWallS = 10, signal = AbortSignal.timeout(1000 * limitWallS)) {
  return ask(path, { Authorization: `Bearer ${sessionStorage.token}` }, signal);
}

/** Over plain HTTP a stranger may take the port, and even serve this page. So the tab then keeps only a session. */
export async function enter(token) {
  if (/[^!-~]/.test(token)) throw new Refusal(401, "no token has such a character");
  const response = await ask("fleet", { Authorization: `Bearer ${token}`, "Overfly-Session": "ask" }, AbortSignal.timeout(10_000));
  sessionStorage.token = response.headers.get("Overfly-Session") ?? token;
}

async function ask(path, headers, signal) {
  const response = await fetch(`../v1/${path}`, { headers, signal });
  if (response.ok) return response;
  const { reason } = await response.json().catch(() => ({ reason: response.statusText }));
  throw new Refusal(response.status, reason);
}

export const get = async (path) => (await call(path)).json();

/** Server-sent events. `EventSource` cannot send a token. */
export async function* events(path) {
  const reader = (await call(path, 600)).body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let chunk; !(chunk = await reader.read()).done; ) {
    const blocks = (rest + chunk.value).split("\n\n");
    rest = blocks.pop();
    for (const block of blocks) yield { id: block.match(/(?:^|\n)id: (\S+)/)?.[1], data: block.match(/\ndata: ([^\n]*)/)?.[1] };
  }
}
