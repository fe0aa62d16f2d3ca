package dev.tidepool.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class FieldsTest {
    private static final Fields TWO =
            Fields.NONE.with(9, out -> out.text("north")).with(1, out -> out.varint(300));

    @Test
    void aReaderThatChangesOneFieldKeepsThoseThatItDoesNotKnow() {
        Fields read = copyOf(TWO);
        assertThat(read.get(1, WireReader::varint)).isEqualTo(300);

        Fields passedOn = copyOf(read.with(1, null));
        assertThat(passedOn.get(1, WireReader::varint)).isNull();
        assertThat(passedOn.get(9, WireReader::text)).isEqualTo("north");
    }

    @Test
    void trailingFieldsLeaveAnOlderFormAsItWas() {
        byte[] without = new WireWriter().encode(Fields.NONE::writeTrailing);
        byte[] with = new WireWriter().encode(TWO::writeTrailing);

        assertThat(without).isEmpty();
        assertThat(new WireReader(without).whole(Fields::readTrailing)).isEqualTo(Fields.NONE);
        assertThat(new WireReader(with).whole(Fields::readTrailing)).isEqualTo(TWO);
    }

    @Test
    void aFieldThatComesTwiceOrIsCutShortIsMalformed() {
        for (byte[] bad : new byte[][] {{2, 1, 0, 1, 0}, {1, 1, 3, 0}}) {
            assertThatThrownBy(() -> new WireReader(bad).whole(Fields::read)).isInstanceOf(MalformedException.class);
        }
    }

    private static Fields copyOf(Fields fields) {
        return new WireReader(new WireWriter().encode(fields)).whole(Fields::read);
    }
}
