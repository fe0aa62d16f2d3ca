// Requests to the node that served the page, and the token that they carry.

/** Longer than a survey in which every step times out. */
const PATIENCE_MS = 20_000;

/** The node wants a token, or another one. The message is empty if none was sent. */
export class TokenNeeded extends Error {}

export const useToken = (token) => sessionStorage.setItem("token", encodeURI(token));

/** Gives the body, and how long ago the node found it out. Fails only with words that are meant for the reader. */
export async function get(path, patienceMs = PATIENCE_MS) {
  const token = sessionStorage.getItem("token");
  const headers = token === null ? {} : { Authorization: `Bearer ${token}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(patienceMs) }).catch((failure) => {
    throw new Error(
      failure.name === "TimeoutError"
        ? `it has not answered for ${patienceMs / 1_000} seconds`
        : "it cannot be reached",
    );
  });
  const body = await response.json().catch(() => null);
  if (response.ok && body !== null) return { body, ageMs: 1_000 * Number(response.headers.get("Age")) };
  const cause = body?.message ?? `its answer, with HTTP status ${response.status}, cannot be read`;
  throw response.status === 401 || response.status === 403
    ? new TokenNeeded(token === null ? "" : cause)
    : new Error(cause);
}
