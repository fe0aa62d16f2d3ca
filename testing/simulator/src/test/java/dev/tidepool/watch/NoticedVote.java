package dev.tidepool.watch;

import dev.tidepool.consensus.Ballot;
import dev.tidepool.sim.world.Wires;
import java.util.List;

/** A vote that a member has told a watcher of. The reply to its proposer may never have been sent. */
public record NoticedVote(long cell, long slot, Ballot ballot, long lives) {
    public static boolean subscribes(Wires.Packet packet) {
        return packet.asks(Subscription.METHOD);
    }

    public static List<NoticedVote> allIn(Wires.Packet answer) {
        return answer.answerBody().map(Notices::read).stream()
                .flatMap(notices -> notices.list().stream())
                .filter(notice -> notice.round() != null)
                .map(notice -> new NoticedVote(
                        notice.cell(),
                        notice.round().slot(),
                        notice.round().ballot(),
                        notice.round().lives()))
                .toList();
    }
}
