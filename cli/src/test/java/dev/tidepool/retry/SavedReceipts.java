package dev.tidepool.retry;

import dev.tidepool.cell.Result;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.Protocol;
import dev.tidepool.store.Store;
import org.jspecify.annotations.Nullable;

/** Lets a test of stored data read what a member has saved of a request key. */
public final class SavedReceipts {
    private SavedReceipts() {}

    public static @Nullable Result find(Replicas replicas, Store store, long cell, long id) {
        return new DroppedReceipts(replicas, store, () -> Protocol.LATEST)
                .report(new ReceiptReport.Question(cell, id))
                .result();
    }
}
