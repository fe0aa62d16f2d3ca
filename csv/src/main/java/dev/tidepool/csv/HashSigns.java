package dev.tidepool.csv;

import java.io.IOException;
import java.io.Reader;
import java.util.TreeMap;

/** Notes which # signs of a text follow a double quote, as the parser does not tell whether a field was quoted. */
final class HashSigns extends Reader {
    private final Reader text;
    private final TreeMap<Long, Boolean> quotedAt = new TreeMap<>();
    private long position;
    private char previous;

    HashSigns(Reader text) {
        this.text = text;
    }

    /** Of the first # from this position on, which must have been read. It forgets the earlier ones. */
    boolean isNextQuoted(long from) {
        quotedAt.headMap(from).clear();
        return quotedAt.firstEntry().getValue();
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = text.read(buffer, offset, length);
        for (int i = offset; i < offset + count; i++) {
            if (buffer[i] == '#') {
                quotedAt.put(position, previous == '"');
            }
            previous = buffer[i];
            position++;
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}
