package dev.tidepool.driver;

/**
 * What an outcome took.
 *
 * @param attempts 1, and one more for each time that a phase was sent again or outbid
 * @param redirects how often the cell was found to have moved
 * @param hints how many overload refusals were heard
 */
public record Effort(int attempts, int redirects, int hints) {
    public static final Effort NONE = new Effort(0, 0, 0);

    public Effort plus(Effort more) {
        return new Effort(attempts + more.attempts, redirects + more.redirects, hints + more.hints);
    }

    public Effort since(Effort start) {
        return new Effort(1 + attempts - start.attempts, redirects - start.redirects, hints - start.hints);
    }
}
