package dev.tidepool.server.history;

/**
 * A line of {@code changes.log}. What is absent is empty, or 0.
 *
 * @param decided false for a vote, which proves nothing
 */
public record ChangeLine(
        String time,
        String volume,
        boolean decided,
        String change,
        long epoch,
        String primary,
        String secondary,
        long cell,
        long slot,
        String caller) {
    public static ChangeLine parse(String line) {
        String[] at = line.split("\t", -1);
        return new ChangeLine(
                at[0],
                at[1],
                isDecided(line),
                at[3],
                Long.parseLong(at[4]),
                at[5],
                at[6],
                Long.parseUnsignedLong(at[7], 16),
                Long.parseLong(at[8]),
                at[9]);
    }

    static boolean isDecided(String line) {
        return line.split("\t", -1)[2].equals("decided");
    }

    String format() {
        return String.join(
                "\t",
                time,
                volume,
                decided ? "decided" : "voted",
                change,
                Long.toString(epoch),
                primary,
                secondary,
                Long.toHexString(cell),
                Long.toString(slot),
                caller);
    }
}
