package dev.tidepool.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.constraints.StringLength;

class KeysTest {
    @Property
    void behavesLikeASortedMap(
            @ForAll @Size(max = 8)
                    List<
                                    @Size(max = 6) Map<
                                            @CharRange(from = 'a', to = 'c') @StringLength(max = 2) String,
                                            @StringLength(max = 2) String>>
                            rounds) {
        var expected = new TreeMap<Bytes, Bytes>();
        Keys keys = Keys.NONE;
        for (Map<String, String> round : rounds) {
            var changes = new TreeMap<Bytes, Bytes>();
            round.forEach((key, value) -> changes.put(Bytes.utf8(key), Bytes.utf8(value)));
            keys = new WireReader(keys.with(changes).encode()).whole(Keys::read);
            expected.putAll(changes);
            for (Map.Entry<Bytes, Bytes> entry : expected.entrySet()) {
                assertThat(keys.get(entry.getKey())).isEqualTo(entry.getValue());
            }
        }
        expected.values().removeIf(Bytes::isEmpty);
        var actual = new LinkedHashMap<Bytes, Bytes>();
        keys.forEach(actual::put);
        assertThat(actual).containsExactlyEntriesOf(expected);
    }
}
