package dev.tidepool.server.gateway.api;

import dev.tidepool.env.Scheduler;
import dev.tidepool.volumes.Remark;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An order that can change something, in the words of the command line. Keys and values are left out.
 *
 * @param volume empty if it is about none
 */
record OperatorAction(String volume, String text) {
    /** Null for an order that only reads. */
    static @Nullable OperatorAction of(Order order) {
        if (order instanceof Order.Act act && !act.action().readOnly()) {
            String verb = act.action().getClass().getSimpleName().toLowerCase(Locale.ROOT);
            return new OperatorAction(
                    act.volume(), verb + " " + act.volume() + (act.server() == null ? "" : " as " + act.server()));
        }
        if (order instanceof Order.Create create) {
            return new OperatorAction(
                    create.volume().name(), "create " + create.volume().name());
        }
        return order instanceof InventoryOrder.ChangeServer change
                ? new OperatorAction("", change.change().name().toLowerCase(Locale.ROOT) + " server " + change.server())
                : null;
    }

    /** Logs it once it is answered. */
    Consumer<Answer> logged(Backend backend, String holder, Consumer<Answer> reply) {
        long startNs = System.nanoTime();
        return answer -> {
            reply.accept(answer);
            long tookMs = (System.nanoTime() - startNs) / Scheduler.MS;
            String ended = text + ": " + answer.code().name().toLowerCase(Locale.ROOT);
            var remark = new Remark(ThreadLocalRandom.current().nextLong(), volume, /* ageMs= */ tookMs, tookMs, ended);
            backend.loop().execute(() -> backend.logAction(holder, remark));
        };
    }
}
