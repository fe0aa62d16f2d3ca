package dev.tidepool.topology;

import java.util.List;
import java.util.Locale;

/** The phrases that reports share. */
public final class Words {
    /** The first steps of a recovery. Both only look, and say what comes next. */
    public static final String RECOVER_COMMAND = "tidepool recover catalog && tidepool recover volumes";

    private static final int MAX_NAMES_SHOWN = 12;

    private Words() {}

    /** Such as "1 cell" or "1,200 cells". */
    public static String count(long number, String noun) {
        return number(number) + " " + noun + (number == 1 ? "" : "s");
    }

    public static String number(long number) {
        return String.format(Locale.ROOT, "%,d", number);
    }

    /** Such as "45 s" or "9 min 10 s". */
    public static String duration(long seconds) {
        return (seconds < 60 ? "" : seconds / 60 + " min ") + seconds % 60 + " s";
    }

    /** The first few names, and how many more there are. */
    public static String some(List<String> names) {
        int shown = Math.min(names.size(), MAX_NAMES_SHOWN);
        return String.join(", ", names.subList(0, shown))
                + (shown < names.size() ? " and " + (names.size() - shown) + " more" : "");
    }

    /** Names are any text, and this line is pasted into a shell. */
    public static String vouchCommand(List<String> nodes) {
        String endOfOptions = nodes.stream().anyMatch(node -> node.startsWith("-")) ? "-- " : "";
        return "tidepool vouch " + endOfOptions
                + String.join(" ", nodes.stream().map(Words::quoted).toList());
    }

    /** The forecast that must come before a node's disk is given up. */
    public static String whatIfCommand(String node) {
        return "tidepool what-if --keep-slack " + quoted("node:" + node);
    }

    /** With an equals sign if the value could pass for another option. */
    public static String option(String option, String value) {
        return option + (value.startsWith("-") ? "=" : " ") + quoted(value);
    }

    /** One word for a shell. Every name or path in a suggested command goes through this. */
    public static String quoted(String name) {
        return name.matches("[\\w.:-]+") ? name : "'" + name.replace("'", "'\\''") + "'";
    }
}
