package dev.tidepool.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MethodCodeTest {
    @Test
    void eachCodeIsOneByteAndHasOneMeaningForGood() {
        assertThat(MethodCode.values())
                .extracting(method -> method.code)
                .doesNotHaveDuplicates()
                .doesNotContainAnyElementsOf(MethodCode.RETIRED)
                .allMatch(code -> code > 0 && code < 256);
        assertThat(MethodCode.values()).extracting(method -> method.label).doesNotHaveDuplicates();
    }

    @Test
    void aCodeThatWasReleasedIsStillListedOrIsRetired() {
        var accounted = new HashSet<>(MethodCode.RETIRED);
        Arrays.stream(MethodCode.values()).forEach(method -> accounted.add(method.code));

        int[][] released = {{1, 5}, {15, 25}, {30, 52}, {60, 67}, {70, 72}, {80, 97}, {99, 100}, {110, 124}};
        assertThat(Arrays.stream(released).flatMapToInt(range -> IntStream.rangeClosed(range[0], range[1])))
                .isSubsetOf(accounted);
    }
}
