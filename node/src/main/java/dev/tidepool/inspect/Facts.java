package dev.tidepool.inspect;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The part of {@link Vitals} that can grow from release to release: a reader passes on the tags that it does not know. */
public record Facts(Map<Integer, String> byTag) implements Writable {
    public static final Facts NONE = new Facts(Map.of());

    /** Null if the node has nothing to say of it, or runs a release that does not know it. */
    public @Nullable String text(Fact fact) {
        return byTag.get(fact.tag);
    }

    public List<String> lines(Fact fact) {
        return byTag.getOrDefault(fact.tag, "").lines().toList();
    }

    public long number(Fact fact, long otherwise) {
        String text = text(fact);
        return text != null && text.matches("-?[0-9]{1,18}") ? Long.parseLong(text) : otherwise;
    }

    public Facts with(Fact fact, Object value) {
        var more = new TreeMap<>(byTag);
        more.put(fact.tag, value.toString());
        return new Facts(more);
    }

    static Facts read(WireReader in) {
        return new Facts(in.map(tag -> tag.upTo(Integer.MAX_VALUE), WireReader::text));
    }

    @Override
    public void write(WireWriter out) {
        out.map(byTag, (each, tag) -> each.varint(tag), WireWriter::text);
    }
}
