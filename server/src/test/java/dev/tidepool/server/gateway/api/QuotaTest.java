package dev.tidepool.server.gateway.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.server.gateway.access.Caller;
import org.junit.jupiter.api.Test;

class QuotaTest {
    @Test
    void oneTokensStuckPromotesLeaveRoomForAnothers() {
        var quota = Quota.forMany();
        var script = new Caller(Caller.Role.OPERATOR, "script");
        for (int i = 0; i < Quota.MAX_PROMOTES; i++) {
            quota.take(script, true, 10);
        }
        assertThatThrownBy(() -> quota.take(script, true, 10)).hasMessageContaining("too many requests");
        assertThatCode(() -> quota.take(new Caller(Caller.Role.SERVER, "west"), true, 10))
                .doesNotThrowAnyException();
    }
}
