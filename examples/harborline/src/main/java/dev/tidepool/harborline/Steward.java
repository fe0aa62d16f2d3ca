package dev.tidepool.harborline;

import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.wire.Bytes;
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

    /** A secondary that has gone deaf can win a promote whose answer it never hears, so a living primary goes first. */
    static final Duration PRIMARY_LOST_AFTER = PEER_LOST_AFTER.multipliedBy(2);

    private final String volume;
    private final String self;
    private final Copy copy;
    private final TidepoolClient tidepool;
    private final ArrayDeque<String> candidates;

    /** One at a time, and never waited for, so that heartbeats go on while Tidepool is down. */
    private @Nullable Question question;

    private long quietUntilNs = System.nanoTime();
    private long promotingFromEpoch = -1;
    private long latestEpoch;
    private boolean held;

    /** Whether the volume was seen to have its {@link FirstEpoch}. */
    private boolean named;

    /** The epoch in which it was just seen to lack one. */
    private long unnamedInEpoch = -1;

    Steward(String volume, String self, Copy copy, TidepoolClient tidepool, List<String> otherServers) {
        this.volume = volume;
        this.self = self;
        this.copy = copy;
        this.tidepool = tidepool;
        candidates = new ArrayDeque<>(otherServers);
    }

    void tick() throws IOException {
        if (question != null && question.reply.isDone()) {
            takeIn(question);
            question = null;
        }
        Standing standing = copy.standing();
        // A hint that other work was given does not hold up a failover.
        boolean urgent = isPeerLost(standing) && mayPromote(standing) && promotingFromEpoch != standing.epoch();
        if (question == null && (urgent || System.nanoTime() - quietUntilNs >= 0)) {
            question = ask(standing);
        }
        if (standing.isLedBy(self)) {
            String mirror = standing.mirror();
            if (mirror == null) {
                candidates.add(candidates.remove());
                copy.copyTo(standing, candidates.element());
            } else {
                copy.keepMirror(standing, mirror);
            }
        }
    }

    private boolean isPeerLost(Standing standing) {
        return isPeerLost(self, standing, copy.silence());
    }

    static boolean isPeerLost(String self, Standing standing, Duration silence) {
        return standing.isLedBy(self)
                ? standing.mirror() != null && silence.compareTo(PEER_LOST_AFTER) > 0
                : silence.compareTo(PRIMARY_LOST_AFTER) > 0;
    }

    private boolean mayPromote(Standing standing) {
        return copy.isWhole() && standing.record().hasCopyOn(self) && standing.epoch() >= latestEpoch;
    }

    private @Nullable Question ask(Standing standing) {
        long epoch = standing.epoch();
        boolean peerLost = isPeerLost(standing);
        // A promote without an answer may have dropped the peer, so it is repeated even if the peer is back.
        if (mayPromote(standing) && (peerLost || promotingFromEpoch == epoch)) {
            // This also settles an unanswered attach: of two requests from one epoch, only one can take effect.
            promotingFromEpoch = epoch;
            return new Question(tidepool.promote(volume, self, epoch), this::onChange);
        }
        if (!held) {
            return new Question(tidepool.hold(volume), ok -> held = true);
        }
        if (unnamedInEpoch == epoch && epoch >= latestEpoch && standing.isLedBy(self)) {
            unnamedInEpoch = -1;
            return new Question(
                    tidepool.put(volume, self, epoch, FirstEpoch.KEY, Bytes.utf8(Long.toString(epoch))), ok -> {});
        }
        // A recruit may have lost its disk while this server was down.
        if (standing.recruit() != null && epoch >= latestEpoch && copy.isMirrorWhole()) {
            return new Question(tidepool.attach(volume, self, epoch, standing.recruit()), this::onChange);
        }
        // A server that was left out keeps looking: it may have been attached by a primary that died before telling it.
        return !named || epoch < latestEpoch || peerLost
                ? new Question(tidepool.get(volume, FirstEpoch.KEY), this::onLook)
                : null;
    }

    private void onChange(Reply.Ok granted) throws IOException {
        copy.learn(granted.record());
    }

    private void onLook(Reply.Ok seen) throws IOException {
        long firstEpoch = FirstEpoch.in(seen);
        copy.learn(seen.record(), firstEpoch);
        named = firstEpoch != 0;
        unnamedInEpoch =
                !named && copy.holds(seen.record().epoch()) ? seen.record().epoch() : -1;
    }

    private void takeIn(Question asked) throws IOException {
        Reply reply = asked.reply.join();
        // The attach is repeated until an operator adds the recruit to the cluster, or unbars it.
        boolean recruitUnknown =
                reply instanceof Reply.NotApplied unsent && unsent.reason() == Reply.Reason.NO_SUCH_SERVER;
        Duration pause = recruitUnknown ? PEER_LOST_AFTER : reply.retryAfter();
        if (reply instanceof Reply.Ok ok) {
            asked.onOk.take(ok);
        }
        // A refusal's record may be that of a new volume of the name, so it only makes this server look.
        if (reply instanceof Reply.Answered answer) {
            boolean news = answer.record().epoch() > latestEpoch;
            latestEpoch = Math.max(latestEpoch, answer.record().epoch());
            promotingFromEpoch = -1;
            boolean recruitRefused =
                    answer instanceof Reply.Refused refused && refused.why().refusesServer();
            boolean leftOut = !answer.record().hasCopyOn(self)
                    || !copy.isWhole()
                    || copy.standing().epoch() < latestEpoch;
            pause = recruitRefused || (leftOut && !news) ? PEER_LOST_AFTER : Duration.ZERO;
        }
        quietUntilNs = System.nanoTime() + pause.toNanos();
    }

    private record Question(CompletableFuture<Reply> reply, Step onOk) {}

    private interface Step {
        void take(Reply.Ok ok) throws IOException;
    }
}
