// Repeats a request, with never two under way for one question.

const REFRESH_MS = 2_000;

/** Only the title of a hidden tab is seen. */
const HIDDEN_REFRESH_MS = 30_000;

/**
 * Returns a function that starts afresh, after which no earlier answer is shown. `show` gets the answer or the error,
 * and returns whether to go on.
 */
export function poller(ask, show) {
  let latest = 0;
  return async () => {
    const own = ++latest;
    while (own === latest) {
      const answer = await ask().catch((failure) => failure);
      if (own !== latest || !show(answer)) return;
      await new Promise((resolve) => {
        setTimeout(resolve, document.hidden ? HIDDEN_REFRESH_MS : REFRESH_MS);
        document.addEventListener("visibilitychange", resolve, { signal: AbortSignal.timeout(HIDDEN_REFRESH_MS) });
      });
    }
  };
}
