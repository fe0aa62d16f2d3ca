package dev.tidepool.harborline;

import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Watches one copy's peer, and asks Tidepool for each change of roles. One thread calls {@link #tick}. */
final class Steward {
    static final Duration TICK = Duration.ofMillis(50);

    /** It sets how long I/O stalls. A wrong guess costs a failover, and never data. */
    static final Duration PEER_LOST_AFTER = Duration.ofSeconds(1);

    private final String volume;
    private final String self;
    private final Copy copy;
    private final TidepoolClient tidepool;
    private final ArrayDeque<String> candidates;

    /** One at a time, and never waited for, so that heartbeats go on while Tidepool is down. */
    private @Nullable CompletableFuture<Reply> question;

    private long quietUntilNs = System.nanoTime();
    private long promotingFromEpoch = -1;
    private boolean answeredOnce;

    Steward(String volume, String self, Copy copy, TidepoolClient tidepool, List<String> otherServers) {
        this.volume = volume;
        this.self = self;
        this.copy = copy;
        this.tidepool = tidepool;
        candidates = new ArrayDeque<>(otherServers);
    }

    void tick() throws IOException {
        if (question != null && question.isDone()) {
            takeIn(question.join());
            question = null;
        }
        Standing standing = copy.standing();
        // A hint that other work was given does not hold up a failover.
        boolean urgent =
                isPeerLost(standing) && standing.record().hasCopyOn(self) && promotingFromEpoch != standing.epoch();
        if (question == null && (urgent || System.nanoTime() - quietUntilNs >= 0)) {
            question = ask(standing);
        }
        if (standing.isLedBy(self)) {
            String mirror = standing.mirror();
            if (mirror == null) {
                candidates.add(candidates.remove());
                copy.recruit(standing, candidates.element());
            } else {
                copy.sendHeartbeat(standing, mirror);
            }
        }
    }

    private boolean isPeerLost(Standing standing) {
        boolean alone = standing.isLedBy(self) && standing.mirror() == null;
        return !alone && copy.silence().compareTo(PEER_LOST_AFTER) > 0;
    }

    private @Nullable CompletableFuture<Reply> ask(Standing standing) {
        boolean peerLost = isPeerLost(standing);
        // A promote without an answer may have dropped the peer, so it is repeated even if the peer is back.
        if ((peerLost && standing.record().hasCopyOn(self)) || promotingFromEpoch == standing.epoch()) {
            // This also settles an unanswered attach: of two requests from one epoch, only one can take effect.
            promotingFromEpoch = standing.epoch();
            return tidepool.promote(volume, self, standing.epoch());
        }
        if (standing.recruit() != null) {
            return tidepool.attach(volume, self, standing.epoch(), standing.recruit());
        }
        if (!answeredOnce) {
            return tidepool.hold(volume);
        }
        // A server that was left out keeps looking: it may have been attached by a primary that died before telling it.
        return peerLost ? tidepool.read(volume) : null;
    }

    private void takeIn(Reply reply) throws IOException {
        Duration pause = reply.retryAfter();
        // Granted or refused, the record is the answer. Without one, nothing changes.
        if (reply instanceof Reply.Answered answer) {
            copy.learn(answer.record());
            promotingFromEpoch = -1;
            // The attach is repeated until an operator adds the recruit to the cluster, or unbars it.
            boolean recruitRefused =
                    answer instanceof Reply.Refused refused && refused.why().refusesServer();
            pause = answer.record().hasCopyOn(self) && !recruitRefused ? Duration.ZERO : PEER_LOST_AFTER;
            answeredOnce = true;
        }
        quietUntilNs = System.nanoTime() + pause.toNanos();
    }
}
