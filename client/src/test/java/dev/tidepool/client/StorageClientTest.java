package dev.tidepool.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.transport.PairKeys;
import dev.tidepool.wire.Bytes;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class StorageClientTest {
    @Test
    void fewNodesTakeAKeyAwayButBringNoneBack() {
        var revoked = new PairKeys(List.of(Bytes.utf8("revoked")));
        var current = new PairKeys(List.of(Bytes.utf8("current")));
        assertThat(StorageClient.keysBy(List.of(revoked, revoked, revoked), current.keys()))
                .isEmpty();
        assertThat(StorageClient.keysBy(List.of(current), revoked.keys())).isEmpty();
        assertThat(StorageClient.keysBy(List.of(revoked, current, current), current.keys()))
                .isEqualTo(current.keys());
        assertThat(StorageClient.keysBy(List.of(revoked, current, current), null))
                .isEqualTo(current.keys());
        assertThat(StorageClient.keysBy(Collections.nCopies(4, current), List.of()))
                .isEqualTo(current.keys());
    }
}
