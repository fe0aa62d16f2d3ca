package dev.tidepool.cell;

import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Changes entries of one catalog shard. It returns no values: the state after it shows how each name fared.
 *
 * @param folding added by the member that proposes it
 */
public record Amend(List<Amendment> amendments, @Nullable Folding folding) implements Action {
    static final int CODE = 7;
    static final int CODE_WITH_FOLDING = 9;

    /** With the longest names, this many still fit one action. */
    public static final int MAX_AMENDMENTS = 640;

    /** Claims and fences stop short of the limit, so that a full shard still has room for moves and burials. */
    static final int MAX_BYTES_AFTER_CLAIM = CellState.MAX_SYSTEM_KEY_BYTES - 16 * 1024;

    public Amend {
        if (amendments.isEmpty() || amendments.size() > MAX_AMENDMENTS) {
            throw new IllegalArgumentException("a shard takes 1 to " + MAX_AMENDMENTS + " amendments at once");
        }
        amendments = List.copyOf(amendments);
    }

    public Amend(List<Amendment> amendments) {
        this(amendments, null);
    }

    static Amend readWithFolding(WireReader in) {
        return new Amend(in.list(Amendment::read), Folding.read(in));
    }

    public static Amend readBody(WireReader in) {
        return new Amend(in.list(Amendment::read));
    }

    @Override
    public void write(WireWriter out) {
        out.int8(folding == null ? CODE : CODE_WITH_FOLDING).list(amendments);
        if (folding != null) {
            out.value(folding);
        }
    }

    /** How much of a shard its names may take. */
    public static int roomBytes(boolean atLevel5) {
        return MAX_BYTES_AFTER_CLAIM + (atLevel5 ? Folding.EXTRA_BYTES : 0);
    }

    public List<String> names() {
        return amendments.stream().map(Amendment::name).toList();
    }

    @Override
    public Effect effectOn(CellState state) {
        if (!state.isSystem()) {
            return Effect.of(Verdict.REFUSED, state);
        }
        List<CatalogEntry> found = CatalogEntry.findAll(state.keys(), names());
        var changes = new TreeMap<Bytes, Bytes>();
        boolean fenced = false;
        boolean dismissed = false;
        boolean newEra = false;
        boolean atLevel4 = false;
        Keys keys = state.keys();
        int room = roomBytes(folding != null);
        int most = state.maxKeyBytes() + (folding == null ? 0 : Folding.EXTRA_BYTES);
        int limit = most;
        for (int i = 0; i < amendments.size(); i++) {
            Amendment amendment = amendments.get(i);
            if (amendment instanceof Amendment.BeginEra era) {
                keys = ShardEra.raised(keys, era.firstEpoch());
                newEra = true;
            }
            Bytes key = Bytes.utf8(amendment.name());
            Bytes changed = changes.get(key);
            CatalogEntry before = changed == null ? found.get(i) : CatalogEntry.decode(changed);
            CatalogEntry after = amendment.applyTo(before);
            if (!after.equals(before)) {
                changes.put(key, folding == null ? Bytes.wrap(after.encode()) : folding.dated(after));
                fenced |= amendment instanceof Amendment.Fence;
                dismissed |= amendment instanceof Amendment.Dismiss;
                atLevel4 |= dismissed || (amendment instanceof Amendment.Fence fence && fence.atLevel4());
                limit = fenced || amendment instanceof Amendment.Claim ? room : limit;
            }
        }
        if (changes.isEmpty() && !newEra) {
            return Effect.of(Verdict.OK, state);
        }
        keys = keys.with(changes);
        // A merge defeats the claims under way, whose cells are dismissed in turn. So a roomy shard leaves those be.
        keys = fenced || (dismissed && keys.sizeBytes() > room / 4 * 3) ? UnusedNames.bounded(keys, atLevel4) : keys;
        keys = dismissed && keys.sizeBytes() > room ? UnusedNames.allMerged(keys) : keys;
        // Restored volumes may have filled a shard that had no era.
        limit = newEra ? Math.min(limit + ShardEra.MAX_BYTES, most) : limit;
        if (folding != null) {
            keys = folding.fit(keys, limit);
            keys = keys.sizeBytes() > limit ? UnusedNames.allMerged(keys) : keys;
        }
        return keys.sizeBytes() > limit ? Effect.of(Verdict.TOO_LARGE, state) : Effect.of(Verdict.OK, state.with(keys));
    }
}
