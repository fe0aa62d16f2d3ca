package dev.tidepool.legacy;

import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.Replicas;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.Bytes;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Ties a ballot to one value, since a dishonest server could ask for votes on two, or use a key holder's ballot. A promise
 * serves only the kind of caller that the member remembers raising it for. For a credential, the member endorses the first
 * value that it is shown. A promise never falls, so one that is forgotten serves nobody, and none of this needs a disk.
 */
public final class Endorsements implements Acceptor.OldBallots {
    /** About 10 MiB. Each is needed for a few round trips, and a proposer whose entry is gone draws another ballot. */
    private static final int MAX_CELLS = 65_536;

    final TakeoverClaims claims = new TakeoverClaims();
    private final Map<Long, Entry> entries = new LinkedHashMap<>();

    /** @param standing a seat that has rejoined since may have endorsed a value on a disk that it has lost */
    private record Entry(Ballot ballot, Standing standing, boolean ofKeyHolder, long slot, Bytes digest) {}

    public Endorsements(Store store, Replicas replicas) {
        replicas.listen((before, after) -> {
            long cell = Objects.requireNonNull(after.state()).cell();
            if (!entries.isEmpty() && store.get(Table.PLEDGES, cell) == null) {
                forget(cell);
            }
        });
    }

    @Override
    public void tookOver(long cell, long epoch, long slot, Ballot ballot) {
        claims.add(cell, epoch, new TakeoverClaim(slot, ballot));
    }

    @Override
    public void promiseRose(long cell, Ballot ballot, Standing standing, boolean forKeyHolder) {
        forget(cell);
        // A seat that has lost its light promises still takes the highest of them.
        if (!ballot.equals(Ballot.TOP_LIGHT)) {
            entries.put(cell, new Entry(ballot, standing, forKeyHolder, -1, Bytes.EMPTY));
        }
        if (entries.size() > MAX_CELLS) {
            forget(entries.keySet().iterator().next());
        }
    }

    private void forget(long cell) {
        entries.remove(cell);
    }

    @Override
    public boolean isOfKeyHolder(long cell, Ballot promised, Standing standing) {
        Entry entry = find(cell, promised, standing);
        return entry != null && entry.ofKeyHolder;
    }

    /** A promise can be carried into later slots, and gets one value in each. */
    void endorse(long cell, long slot, Vote vote) {
        Entry entry = entries.get(cell);
        if (entry != null && !entry.ofKeyHolder && entry.ballot.equals(vote.ballot()) && entry.slot < slot) {
            entries.put(cell, new Entry(entry.ballot, entry.standing, false, slot, Word.digestOf(vote.value())));
        }
    }

    /** Empty if there is none. */
    Bytes endorsed(long cell, long slot, Ballot promised, Standing standing) {
        Entry entry = find(cell, promised, standing);
        return entry != null && entry.slot == slot ? entry.digest : Bytes.EMPTY;
    }

    private @Nullable Entry find(long cell, Ballot promised, Standing standing) {
        Entry entry = entries.get(cell);
        return entry != null && entry.ballot.equals(promised) && entry.standing == standing ? entry : null;
    }
}
