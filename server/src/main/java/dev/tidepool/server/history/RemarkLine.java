package dev.tidepool.server.history;

/** A line of {@code actions.log} or {@code slow.log}. The time is that of its beginning. */
public record RemarkLine(String time, String volume, String id, long tookMs, String caller, String text) {
    public static RemarkLine parse(String line) {
        String[] at = line.split("\t", -1);
        return new RemarkLine(at[0], at[1], at[2], Long.parseLong(at[3]), at[4], at[5]);
    }

    String format() {
        return String.join("\t", time, volume, id, Long.toString(tookMs), caller, text);
    }
}
