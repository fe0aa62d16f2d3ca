package dev.tidepool.feed;

import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.MalformedException;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * All that a reader of the feed must remember. Its text is the {@link FeedPage#next} of a page.
 *
 * @param id new in each page
 * @param current whether its page said so
 * @param positions by node
 * @param lost the nodes that have lost notes which the reader had not read, until others have made up for them
 * @param open the hints from before those positions that no read has settled
 */
record Bookmark(
        long id, String prefix, boolean current, Map<Integer, Position> positions, Set<Integer> lost, List<Hint> open)
        implements Writable {

    private static final int FORM = 1;

    /** Null for the empty text. Throws {@link IllegalArgumentException} for any other that no page of this prefix gave. */
    static @Nullable Bookmark parse(String text, String prefix) {
        if (text.isEmpty()) {
            return null;
        }
        Bookmark mark;
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text.strip());
            var in = new WireReader(bytes);
            WireReader.require(in.int8() == FORM, "its form is unknown");
            byte[] body = in.byteArray();
            WireReader.require(in.int32() == checksumOf(body) && !in.hasMore(), "its checksum is wrong");
            mark = new WireReader(body).whole(Bookmark::read);
        } catch (IllegalArgumentException | MalformedException damaged) {
            throw new IllegalArgumentException("`after` is not the whole `next` of a page of the feed", damaged);
        }
        if (mark.open.size() > 2 * FeedStep.MOST_OPEN) {
            throw new IllegalArgumentException("`after` is longer than any page of the feed gives");
        }
        if (!mark.prefix.equals(prefix)
                || !mark.open.stream().allMatch(hint -> hint.volume().startsWith(prefix))) {
            throw new IllegalArgumentException("`after` is from a feed with another prefix");
        }
        return mark;
    }

    String text() {
        byte[] body = encode();
        var out = new WireWriter().int8(FORM).bytes(Bytes.wrap(body)).int32(checksumOf(body));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toArray());
    }

    private static int checksumOf(byte[] body) {
        var sum = new CRC32();
        sum.update(body);
        return (int) sum.getValue();
    }

    private static Bookmark read(WireReader in) {
        return new Bookmark(
                in.int64(),
                in.text(),
                in.bool(),
                in.map(WireReader::int32, Position::read),
                new TreeSet<>(in.list(WireReader::int32)),
                in.list(Hint::read));
    }

    @Override
    public void write(WireWriter out) {
        out.int64(id)
                .text(prefix)
                .bool(current)
                .map(positions, WireWriter::int32, WireWriter::value)
                .list(lost, WireWriter::int32)
                .list(open);
    }
}
