package dev.tidepool.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RemarkLineTest {
    @Test
    void aLateNodeGivesAnActionItsEndButNotItsTime() {
        RemarkLine prompt = line("00.010", 2, "begun");
        RemarkLine late = line("00.300", 20, "ok");

        assertThat(prompt.mergedWith(late)).isEqualTo(late.mergedWith(prompt)).isEqualTo(line("00.010", 20, "ok"));
    }

    private static RemarkLine line(String seconds, long tookMs, String text) {
        return new RemarkLine("2027-01-01T00:00:" + seconds + "Z", "v", "id", tookMs, "caller", text);
    }
}
