package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.roster.Cordon;
import dev.tidepool.roster.ServerAddress;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecruiterTest {
    private static final List<String> NEAR = List.of("near");

    private final Recruiter recruiter = new Recruiter();

    @Test
    void zoneOfTheLostCopyComesFirstUntilAllItsServersHaveFailed() {
        List<String> far = Recruiter.inPlaceOf("lost", new ServerAddress("lost:1", Cordon.NONE, List.of("far")));

        for (String due : List.of("far", "lost", "near", "far")) {
            assertThat(recruiter.choose(far, NEAR, 1)).isEqualTo(due);
            recruiter.shun(due, 1);
        }
    }

    @Test
    void cordonedServerDoesNotGetItsCopyBack() {
        assertThat(Recruiter.inPlaceOf("lost", new ServerAddress("lost:1", Cordon.CORDONED, List.of())))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void zoneThatIsSilentIsPassedOverForATime(boolean answers) {
        for (int tried = 0; tried < Recruiter.SILENCES_OF_A_ZONE; tried++) {
            String far = Objects.requireNonNull(recruiter.choose(List.of("far" + tried), NEAR, 1));
            if (answers) {
                recruiter.heard(far);
            }
            recruiter.shun(far, 1);
        }

        assertThat(recruiter.choose(List.of("another"), NEAR, 2)).isEqualTo(answers ? "another" : "near");
        assertThat(recruiter.choose(List.of("another"), NEAR, 3_600_000)).isEqualTo("another");
    }
}
