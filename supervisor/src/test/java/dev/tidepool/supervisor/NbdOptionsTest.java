package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class NbdOptionsTest {
    private static final int GO = 7;
    private static final int EXTENDED_HEADERS = 11;
    private static final ByteBuffer ABSENT = NbdOptions.reply(GO, 0x8000_0006);
    private static final ByteBuffer OPENED = NbdOptions.reply(GO, NbdOptions.ACK);

    @Test
    void guestWaitsForAnExportThatIsAwayForAMoment() throws IOException {
        assertThat(heardBy(joined(option(GO, 'v')), joined(ABSENT, ABSENT, OPENED)))
                .isEqualTo(joined(OPENED));
    }

    @Test
    void wrongNameIsRefusedAtOnce() throws IOException {
        assertThat(heardBy(joined(option(GO, 'w'), option(GO, 'v')), joined(ABSENT, OPENED)))
                .isEqualTo(joined(ABSENT, OPENED));
    }

    @Test
    void optionThatWouldHideWritesFromTheGateIsRefused() throws IOException {
        assertThat(heardBy(joined(option(EXTENDED_HEADERS, 'v'), option(GO, 'v')), joined(OPENED)))
                .isEqualTo(joined(NbdOptions.reply(EXTENDED_HEADERS, 0x8000_0001), OPENED));
    }

    private static byte[] heardBy(byte[] guestSays, byte[] driverSays) throws IOException {
        var heard = new ByteArrayOutputStream();
        NbdOptions.negotiate(
                NbdEnd.of(new ByteArrayInputStream(guestSays), heard),
                NbdEnd.of(new ByteArrayInputStream(driverSays), new ByteArrayOutputStream()),
                "v",
                true,
                shown -> new Tenure.Grant(shown, false, 0));
        return heard.toByteArray();
    }

    private static ByteBuffer option(int option, char name) {
        return ByteBuffer.allocate(23)
                .putLong(NbdOptions.OPTION_MAGIC)
                .putInt(option)
                .putInt(7)
                .putInt(1)
                .put((byte) name);
    }

    private static byte[] joined(ByteBuffer... parts) {
        var bytes = new ByteArrayOutputStream();
        for (ByteBuffer part : parts) {
            bytes.write(part.array(), part.arrayOffset(), part.capacity());
        }
        return bytes.toByteArray();
    }
}
