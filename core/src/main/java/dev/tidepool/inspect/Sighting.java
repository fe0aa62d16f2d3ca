package dev.tidepool.inspect;

import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * All that one survey found, by node id.
 *
 * @param vitals of the nodes that answered
 * @param uncounted nodes that answered, but then did not count their cells
 */
public record Sighting(List<Vitals> vitals, Opinion opinion, Impact impact, List<Integer> uncounted)
        implements Writable {
    static Sighting read(WireReader in) {
        return read(in, Vitals::read);
    }

    static Sighting read(WireReader in, Function<WireReader, Vitals> readVitals) {
        return new Sighting(in.list(readVitals), Opinion.read(in), Impact.read(in), in.list(WireReader::int32));
    }

    @Override
    public void write(WireWriter out) {
        write(out, WireWriter::value);
    }

    void write(WireWriter out, BiConsumer<WireWriter, Vitals> writeVitals) {
        out.list(vitals, writeVitals).value(opinion).value(impact).list(uncounted, WireWriter::int32);
    }
}
