package dev.tidepool.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.LastServed;
import dev.tidepool.cell.RestoredFrom;
import dev.tidepool.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RevivedKeysTest {
    private static final Bytes FIRST_EPOCH = Bytes.utf8("first-epoch");
    private static final RestoredFrom MARK =
            new RestoredFrom(9, 1, false, List.of(new RestoredFrom.Origin(1, 7)), 0, "s1");

    @Test
    void anOwnersValuesStayWhateverTheirKeys() {
        Bytes own = Bytes.utf8("mine");
        Keys saved =
                with(with(with(Keys.NONE, FIRST_EPOCH, Bytes.utf8("1")), LastServed.KEY, own), RestoredFrom.KEY, own);
        assertThat(RevivedKeys.of(saved, 0, MARK)).isEqualTo(saved);
    }

    @Test
    void aFirstEpochThatChangesAfterARestoreSurvivesTheNext() {
        Keys once = RevivedKeys.of(Keys.NONE, 1, MARK);
        Keys twice = RevivedKeys.of(with(once, FIRST_EPOCH, Bytes.utf8("12")), 0, MARK);
        assertThat(twice.get(FIRST_EPOCH)).isEqualTo(Bytes.utf8("12"));
    }

    @Test
    void whatASupervisorLastServedCannotOverruleTheChoiceOfACopy() {
        Keys saved = with(Keys.NONE, LastServed.KEY, new LastServed(1, 5, 0, 0, 0, 0, 0, 0).value());
        assertThat(LastServed.parse(RevivedKeys.of(saved, 0, MARK).get(LastServed.KEY)))
                .isEqualTo(LastServed.unserved(1));
    }

    @Test
    void norDoesThatKeyLoseItsRoom() {
        Keys served = with(Keys.NONE, LastServed.KEY, new LastServed(1, 5, 0, 0, 0, 0, 0, 0).value());
        Keys full = with(served, Bytes.utf8("k"), Bytes.utf8("x".repeat(8_000)));
        assertThat(LastServed.parse(RevivedKeys.of(full, 0, MARK).get(LastServed.KEY)))
                .isEqualTo(LastServed.unserved(1));
    }

    @Test
    void lastConnectionGivesWayToTheMark() {
        Keys served = with(
                with(Keys.NONE, FIRST_EPOCH, Bytes.utf8("1")),
                LastServed.KEY,
                LastServed.unserved(1).value());
        Keys connected = with(served, GuardedKeys.LAST_CONNECTION, Bytes.utf8("0".repeat(33)));
        int left = CellState.MAX_VOLUME_KEY_BYTES - served.sizeBytes() - Keys.sizeOf(RestoredFrom.KEY, MARK.value());
        Keys full = with(connected, Bytes.utf8("k"), Bytes.utf8("x".repeat(left - 10)));

        assertThat(RevivedKeys.of(full, 0, MARK).get(RestoredFrom.KEY)).isEqualTo(MARK.value());
        assertThat(RevivedKeys.of(connected, 0, MARK)
                        .get(GuardedKeys.LAST_CONNECTION)
                        .isEmpty())
                .isFalse();
    }

    private static Keys with(Keys keys, Bytes key, Bytes value) {
        return keys.with(new TreeMap<>(Map.of(key, value)));
    }
}
