package dev.tidepool.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Asker;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Vote;
import dev.tidepool.member.ChangeNotes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a leader may say who asked for a change. */
class ForgedAskerTest {
    @Test
    void aServerCannotPutItsPromoteDownToAnOperator() {
        Guarded cluster = Guarded.withOldCallers(1);
        ChangeNotes notes =
                cluster.pool.at(cluster.members.get(0)).node().replicas().changes();
        long first = notes.end();
        var operator = new Asker(null, "127.0.0.9");
        cluster.server("s1")
                .force(
                        Consensus.ACCEPT,
                        new Accept(cluster.cell, 1, Vote.TAKEOVER, null).withAskers(List.of(operator)));

        var noted = new ArrayList<Asker>();
        notes.visit(first, (note, asker) -> asker == null || noted.add(asker));
        assertThat(noted).isNotEmpty().allMatch(asker -> asker.claims() != null);
    }
}
