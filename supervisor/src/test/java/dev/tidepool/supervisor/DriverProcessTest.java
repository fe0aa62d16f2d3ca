package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init")
@Timeout(60)
class DriverProcessTest {
    private static final String GOOD =
            "echo '{\"id\": 1, \"size\": 5, \"port\": 0, \"mirror\": \"none\", \"spare\": \"none\"}'";
    private static final Order FENCE = new Order.Fence(false);

    private final LinkedBlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
    private final Map<String, Long> left = new HashMap<>();
    private DriverProcess driver;

    @TempDir
    Path folder;

    @AfterEach
    void end() {
        driver.end("the test is over");
    }

    /** The next driver gets the lock only once the first and its child are gone. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "exit",
                "echo nonsense",
                "echo null",
                "echo",
                "echo '{\"id\": 1}'",
                "echo '{\"id\": 7, \"error\": 1}'",
                "cat /dev/zero"
            })
    void faultyDriverIsEndedWithItsChildren(String answer) throws Exception {
        start(answer);
        assertThat(ask(FENCE)).isEmpty();
        assertThat(driver.hasEnded()).isTrue();
        start(GOOD);
        assertThat(ask(FENCE)).contains(Order.State.fenced(5));
    }

    @Test
    void whatACopyingHasLeftIsKeptUntilTheDriverEnds() throws Exception {
        start(GOOD.replace("}", ", \"left\": 3}"));
        assertThat(ask(FENCE)).isPresent();
        assertThat(left).isEqualTo(Map.of("v", 3L));
        driver.end("it is tested");
        assertThat(left).isEmpty();
    }

    @Test
    void silentDriverIsEnded() throws Exception {
        start("");
        var answers = new ArrayList<Optional<Order.State>>();
        driver.order("v", folder, FENCE, state -> answers.add(Optional.ofNullable(state)));
        for (int tick = 0; tick <= DriverProcess.TICKS_TO_ANSWER; tick++) {
            assertThat(answers).isEmpty();
            driver.tick();
        }
        assertThat(answers).containsExactly(Optional.empty());
        start(GOOD);
        assertThat(ask(FENCE)).isPresent();
    }

    @Test
    void driverThatReportsProgressGetsItsTimeAgain() throws Exception {
        start("echo '{\"id\": 1, \"working\": true}'");
        driver.order("v", folder, FENCE, state -> {});
        IntStream.range(0, DriverProcess.TICKS_TO_ANSWER).forEach(tick -> driver.tick());
        loop.take().run();
        IntStream.range(0, DriverProcess.TICKS_TO_ANSWER).forEach(tick -> driver.tick());
        assertThat(driver.hasEnded()).isFalse();
        driver.tick();
        assertThat(driver.hasEnded()).isTrue();
    }

    @Test
    void orderWithNoAnswerCostsOnlyItsOwnVolumeForALongTime() throws Exception {
        start("while read -r order; do echo \"${order%%,*}\"', \"error\": 1}'; done");
        driver.order("slow", folder, FENCE, state -> {});
        for (int tick = 0; tick < DriverProcess.TICKS_TO_GIVE_UP; tick++) {
            if (tick % (DriverProcess.TICKS_TO_ANSWER / 2) == 0) {
                var unused = ask(FENCE);
            }
            driver.tick();
            assertThat(driver.isOverdue("slow")).isEqualTo(tick >= DriverProcess.TICKS_TO_ANSWER);
        }

        assertThat(driver.isOverdue("v")).isFalse();
        assertThat(driver.hasEnded()).isFalse();
        driver.tick();
        assertThat(driver.hasEnded()).isTrue();
    }

    @Test
    void newDriverServesNothingThatItHasNotFenced() throws Exception {
        start(GOOD);
        assertThat(ask(new Order.Serve("", false))).isEmpty();
        assertThat(ask(FENCE)).isPresent();
    }

    private void start(String answer) throws IOException {
        Path program = Files.createTempFile(folder, "driver", "");
        Files.writeString(program, "#!/bin/sh\nsleep 100 &\nread -r order\n" + answer + "\nwait\n");
        Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
        driver = new DriverProcess(program, "127.0.0.1", folder, loop::add, left);
    }

    private Optional<Order.State> ask(Order order) throws InterruptedException {
        var answers = new ArrayList<Optional<Order.State>>();
        driver.order("v", folder, order, state -> answers.add(Optional.ofNullable(state)));
        while (answers.isEmpty()) {
            loop.take().run();
        }
        return answers.get(0);
    }
}
