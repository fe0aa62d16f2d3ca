package dev.tidepool.server.history;

/** A line of {@code actions.log} or {@code slow.log}. The time is that of its beginning. */
public record RemarkLine(String time, String volume, String id, long tookMs, String caller, String text) {
    public static RemarkLine parse(String line) {
        String[] at = line.split("\t", -1);
        return new RemarkLine(at[0], at[1], at[2], Long.parseLong(at[3]), at[4], at[5]);
    }

    /** For lines of one id. The last text counts, and the earliest time, since a node that is late dates its line late. */
    public RemarkLine mergedWith(RemarkLine other) {
        RemarkLine last = tookMs > other.tookMs ? this : other;
        String begun = time.compareTo(other.time) < 0 ? time : other.time;
        return new RemarkLine(begun, last.volume, id, last.tookMs, last.caller, last.text);
    }

    String format() {
        return String.join("\t", time, volume, id, Long.toString(tookMs), caller, text);
    }
}
