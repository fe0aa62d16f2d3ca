package dev.tidepool.rpc;

import dev.tidepool.env.Scheduler;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Lets a few requests be under way at a time. A slow node that asked a thousand partners at once would read their
 * answers late, repeat every request, and take them all for silent.
 */
public final class RequestWindow {
    private final Scheduler scheduler;
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>(0);
    private int places;
    private int taken;

    public RequestWindow(Scheduler scheduler, int places) {
        this.scheduler = scheduler;
        this.places = places;
    }

    /**
     * The request is sent in its turn, and runs what it is given once it has ended. It gives up its place after
     * {@code placeNs} in any case, so that silent partners are waited for together.
     */
    public void add(boolean goesFirst, long placeNs, Consumer<Runnable> request) {
        Runnable send = () -> request.accept(new Place(placeNs));
        if (goesFirst) {
            waiting.addFirst(send);
        } else {
            waiting.addLast(send);
        }
        scheduler.soon(this::sendNext);
    }

    public void resize(int newPlaces) {
        for (int more = newPlaces - places; more > 0; more--) {
            scheduler.soon(this::sendNext);
        }
        places = newPlaces;
    }

    private void sendNext() {
        if (taken < places && !waiting.isEmpty()) {
            taken++;
            waiting.remove().run();
        }
    }

    private final class Place implements Runnable {
        private final Scheduler.Timer timer;
        private boolean held = true;

        Place(long forNs) {
            timer = scheduler.after(forNs, this);
        }

        @Override
        public void run() {
            if (held) {
                held = false;
                timer.cancel();
                taken--;
                scheduler.soon(RequestWindow.this::sendNext);
            }
        }
    }
}
