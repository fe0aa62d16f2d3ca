package dev.tidepool.csv;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** How enum constants are spelled in files: {@code POWER_LOSS} is {@code power-loss}. */
public final class Words {
    private Words() {}

    public static String of(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** The constants by their spelling, in declaration order. */
    public static <E extends Enum<E>> Map<String, E> index(Class<E> type) {
        Map<String, E> byWord = new LinkedHashMap<>();
        for (E constant : type.getEnumConstants()) {
            byWord.put(of(constant), constant);
        }
        return byWord;
    }
}
