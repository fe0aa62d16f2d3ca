package dev.tidepool.csv;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** The one place where CSV is read. A handler sees the current row by column name. */
public final class CsvInput {
    private static final CSVFormat FORMAT =
            CSVFormat.DEFAULT.builder().setIgnoreSurroundingSpaces(true).get();
    private static final char BYTE_ORDER_MARK = '\uFEFF';

    private static final int HEADER_LOOKAHEAD = 8_192;

    /** No-break and zero-width spaces, which come with text from a web page. Two names would look the same. */
    private static final String INVISIBLE = "\u00A0\u2007\u202F\u200B\u2060\uFEFF";

    private final List<String> required;
    private final Map<String, Integer> positions = new HashMap<>();
    private final BitSet filled = new BitSet();
    private final BitSet askedFor = new BitSet();
    private String[] fields = {};
    private char delimiter;
    private int headerWidth;
    private long line;

    private CsvInput(List<String> required) {
        this.required = required;
    }

    /**
     * Calls the handler for each row. A {@link BadInputException} from it gains the file and the line.
     *
     * @return the columns that hold something, and that the handler never asked for
     */
    public static List<String> read(Path file, List<String> required, Consumer<CsvInput> handler) {
        return read(file, required, row -> true, handler);
    }

    /** Passes over the rows that are not wanted, whatever is wrong with them. */
    static List<String> read(Path file, List<String> required, Predicate<CsvInput> wanted, Consumer<CsvInput> handler) {
        var input = new CsvInput(required);
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            reader.mark(1);
            if (reader.read() != BYTE_ORDER_MARK) {
                reader.reset();
            }
            var hashes = new HashSigns(reader);
            input.delimiter = delimiterOf(reader);
            input.readRows(FORMAT.builder().setDelimiter(input.delimiter).get().parse(hashes), hashes, wanted, handler);
        } catch (BadInputException e) {
            throw new BadInputException(file + ":" + input.line + ": " + e.getMessage(), e);
        } catch (UncheckedIOException e) {
            throw unreadable(file, Objects.requireNonNull(e.getCause()));
        } catch (IOException e) {
            throw unreadable(file, e);
        }
        if (input.headerWidth == 0) {
            throw new BadInputException(file + ": is empty; it needs the header " + String.join(",", required));
        }
        return input.unused();
    }

    private List<String> unused() {
        var names = new HashMap<Integer, String>();
        positions.forEach((name, position) -> names.put(position, "'" + name + "'"));
        filled.andNot(askedFor);
        return filled.stream()
                .mapToObj(position -> names.getOrDefault(position, "the unnamed column " + (position + 1)))
                .toList();
    }

    /** A comma if the header has one outside quotes, or else a semicolon, or else a tab. */
    private static char delimiterOf(BufferedReader reader) throws IOException {
        reader.mark(HEADER_LOOKAHEAD);
        var start = new StringBuilder();
        for (int next; start.length() < HEADER_LOOKAHEAD && (next = reader.read()) >= 0; ) {
            start.append((char) next);
        }
        reader.reset();
        String header = start.toString()
                .lines()
                .filter(line -> !line.isBlank())
                .findFirst()
                .orElse("")
                .replaceAll("\"[^\"]*\"", "");
        return (char) ",;\t"
                .chars()
                .filter(mark -> header.indexOf(mark) >= 0)
                .findFirst()
                .orElse(',');
    }

    private static BadInputException unreadable(Path file, IOException cause) {
        if (cause instanceof NoSuchFileException) {
            return new BadInputException(file + ": no such file", cause);
        }
        if (cause instanceof CharacterCodingException) {
            return new BadInputException(file + ": is not UTF-8 text; save it as CSV in UTF-8", cause);
        }
        return new BadInputException(file + ": cannot be read: " + cause, cause);
    }

    private void readRows(CSVParser parser, HashSigns hashes, Predicate<CsvInput> wanted, Consumer<CsvInput> handler) {
        for (CSVRecord record : parser) {
            line = parser.getCurrentLineNumber();
            fields = record.values();
            if (isBlankFrom(0)) {
                continue;
            }
            if (headerWidth == 0) {
                readHeader();
            } else if (wanted.test(this)) {
                checkRow(fields[0].startsWith("#") && !hashes.isNextQuoted(record.getCharacterPosition()));
                handler.accept(this);
            }
        }
    }

    /** A spreadsheet saves the name #1 with no quotes, so skipping a row that looks commented out could lose it. */
    private void checkRow(boolean looksCommentedOut) {
        if (looksCommentedOut) {
            throw new BadInputException(
                    "this row begins with #, but CSV has no comments; delete the row, or if the # is"
                            + " part of the field, put the field in double quotes");
        }
        if (repeatsHeader()) {
            throw new BadInputException("this row repeats the header; if files were joined, keep only the first");
        }
        if (!isBlankFrom(headerWidth)) {
            throw wrongWidth();
        }
        for (int i = 0; i < fields.length; i++) {
            if (!fields[i].isEmpty()) {
                filled.set(i);
            }
            if (swallowsRows(i)) {
                throw new BadInputException("a quoted field that ends here spans lines and seems to hold other rows;"
                        + " look for a stray double quote above, or write that field on one line");
            }
        }
    }

    /** Whether the field is just what two stray quotes in its column would enclose. */
    private boolean swallowsRows(int position) {
        if (fields[position].indexOf(delimiter) < 0) {
            return false;
        }
        String[] lines = fields[position].split("\\R", -1);
        return lines.length > 1
                && delimitersIn(lines[0]) == headerWidth - 1 - position
                && delimitersIn(lines[lines.length - 1]) == position;
    }

    private long delimitersIn(String text) {
        return text.chars().filter(each -> each == delimiter).count();
    }

    private boolean isBlankFrom(int position) {
        for (int i = position; i < fields.length; i++) {
            if (!fields[i].isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** In any order. One field alone may be a name that happens to be its column's. */
    private boolean repeatsHeader() {
        return fields.length > 1
                && positions.containsKey(fields[1].strip().toLowerCase(Locale.ROOT))
                && required.size() > 1
                && Arrays.stream(fields).map(CsvInput::asColumn).toList().containsAll(required);
    }

    private static String asColumn(String field) {
        return field.replaceAll("[" + INVISIBLE + "]", "").strip().toLowerCase(Locale.ROOT);
    }

    private void readHeader() {
        for (int i = 0; i < fields.length; i++) {
            String name = asColumn(fields[i]);
            if (name.isEmpty()) {
                continue;
            }
            if (positions.put(name, i) != null) {
                throw new BadInputException("the header has the column '" + name + "' twice");
            }
            headerWidth = i + 1;
        }
        for (String name : required) {
            if (!positions.containsKey(name)) {
                throw new BadInputException("the header has no column '" + name
                        + "'; the first row must name these, separated by commas, semicolons or tabs: "
                        + String.join(",", required));
            }
        }
    }

    private BadInputException wrongWidth() {
        return new BadInputException("the row has " + fields.length + " fields, but the header has " + headerWidth);
    }

    /** Tells a user what {@link #read} has returned, unless that is nothing. */
    static void noteUnused(Path file, List<String> unused, String advice, Consumer<String> notes) {
        if (!unused.isEmpty()) {
            notes.accept(
                    "note: " + file + " has columns that are not used: " + String.join(", ", unused) + ". " + advice);
        }
    }

    public long line() {
        return line;
    }

    /** For files in which a row that stops early would be misread, as when a copy was cut short. */
    public void requireAllFields() {
        if (fields.length < headerWidth) {
            throw wrongWidth();
        }
    }

    /** The field under a heading that the user has named, in any case. */
    public String textUnder(String heading) {
        if (!positions.containsKey(asColumn(heading))) {
            throw new BadInputException("the header has no column '" + heading + "'");
        }
        return text(asColumn(heading));
    }

    /** With any invisible spaces: for a name that must match one that exists, which may have them. */
    public String verbatim(String column) {
        Integer position = positions.get(column);
        if (position == null || position >= fields.length) {
            return "";
        }
        askedFor.set(position);
        return fields[position];
    }

    public String text(String column) {
        String text = verbatim(column);
        for (int at = 0; at < text.length(); at++) {
            char each = text.charAt(at);
            if (each >= '\u00A0' && INVISIBLE.indexOf(each) >= 0) {
                throw new BadInputException(String.format(
                        Locale.ROOT,
                        "%s holds a no-break or invisible space (U+%04X) as its character %d; delete it, or type a plain one",
                        column,
                        (int) each,
                        at + 1));
            }
        }
        return text;
    }

    public String nonEmpty(String column) {
        String text = text(column);
        if (text.isEmpty()) {
            throw new BadInputException(column + " is empty");
        }
        return text;
    }

    /** A field whose case does not matter. */
    public String word(String column) {
        return nonEmpty(column).toLowerCase(Locale.ROOT);
    }

    public <E> E oneOf(String column, Map<String, E> choices) {
        E choice = choices.get(word(column));
        if (choice == null) {
            throw notA(column, "one of " + String.join(", ", choices.keySet()));
        }
        return choice;
    }

    public long integer(String column) {
        try {
            return Long.parseLong(nonEmpty(column));
        } catch (NumberFormatException e) {
            throw notA(column, "a whole number");
        }
    }

    public long integer(String column, long ifEmpty) {
        return text(column).isEmpty() ? ifEmpty : integer(column);
    }

    /** A whole number that is not negative. */
    public long count(String column, long ifEmpty) {
        long count = integer(column, ifEmpty);
        if (count < 0 && !text(column).isEmpty()) {
            throw notA(column, "0 or more");
        }
        return count;
    }

    public double decimal(String column, long max) {
        double number;
        try {
            number = new BigDecimal(nonEmpty(column)).doubleValue();
        } catch (NumberFormatException e) {
            throw notA(column, "a number such as 12.5");
        }
        if (number < 0 || number > max) {
            throw notA(column, "between 0 and " + max);
        }
        return number;
    }

    public BadInputException notA(String column, String wanted) {
        return new BadInputException(column + " is '" + text(column) + "', but must be " + wanted);
    }
}
