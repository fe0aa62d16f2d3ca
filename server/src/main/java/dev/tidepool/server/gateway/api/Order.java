package dev.tidepool.server.gateway.api;

import com.google.protobuf.ByteString;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Transaction;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.Problem;
import dev.tidepool.topology.Names;
import dev.tidepool.v1.AttachRequest;
import dev.tidepool.v1.CasRequest;
import dev.tidepool.v1.ClaimRequest;
import dev.tidepool.v1.CreateRequest;
import dev.tidepool.v1.GetRequest;
import dev.tidepool.v1.ListKeysRequest;
import dev.tidepool.v1.PutRequest;
import dev.tidepool.v1.TransactRequest;
import dev.tidepool.v1.WatchKeysRequest;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.HashMap;
import org.jspecify.annotations.Nullable;

/** What a request asks for, in the terms of the driver. Building one throws if the request is not valid. */
sealed interface Order permits Order.Create, Order.Act, Order.ListKeys, Order.Watch, InventoryOrder {
    /** Throws unless the caller's role may ask this. */
    void authorize(Caller caller);

    /** What the name of every volume begins with that it can show or change. Null if there is no such volume. */
    @Nullable
    String reach();

    /** Throws unless the caller may ask this. It goes by names alone, so the refusal tells nothing of what exists. */
    default void admit(Caller caller) {
        authorize(caller);
        String reach = reach();
        if (reach != null && !reach.startsWith(caller.prefix())) {
            throw new Problem(
                    Code.FORBIDDEN,
                    "this token reaches only names, or a list's `prefix`, that begin with " + caller.prefix());
        }
    }

    /** Like a read, it is open to every caller. */
    record ListKeys(String volume, Bytes prefix) implements Order {
        public ListKeys {
            Names.check("volume", volume);
        }

        @Override
        public String reach() {
            return volume;
        }

        @Override
        public void authorize(Caller caller) {}
    }

    /**
     * A wait for an epoch above this one. Like a read, it is open to every server.
     *
     * @param keyPrefix if there is one, the wait is for those keys to have another version than {@code keysVersion}
     */
    record Watch(String volume, long epoch, @Nullable Bytes keyPrefix, String keysVersion) implements Order {
        public Watch {
            Names.check("volume", volume);
            if (epoch < 0) {
                throw new IllegalArgumentException("the epoch must be from 0 to " + Long.MAX_VALUE);
            }
        }

        @Override
        public String reach() {
            return volume;
        }

        @Override
        public void authorize(Caller caller) {}
    }

    /** A new volume. Its encoding goes into the id of its request key, as an {@link Act}'s does. */
    record Create(NewVolume volume) implements Order, Writable {
        @Override
        public void write(WireWriter out) {
            out.text(volume.name()).text(volume.primary()).optional(volume.secondary(), WireWriter::text);
            volume.keys().forEach((key, value) -> out.bytes(key).bytes(value));
        }

        @Override
        public String reach() {
            return volume.name();
        }

        @Override
        public void authorize(Caller caller) {
            if (!caller.provisions()) {
                throw new Problem(Code.FORBIDDEN, "only an operator's or a provisioner's token may create a volume");
            }
        }
    }

    /**
     * An action on a volume.
     *
     * @param server the server in whose name it is asked. The cell lets it change nothing unless that server is a copy
     */
    record Act(String volume, @Nullable String server, Action action) implements Order, Writable {
        public Act {
            Names.check("volume", volume);
        }

        @Override
        public void write(WireWriter out) {
            out.text(volume).value(action);
        }

        @Override
        public String reach() {
            return volume;
        }

        @Override
        public void authorize(Caller caller) {
            boolean allowed = (server == null || caller.role() != Caller.Role.SERVER)
                    ? action.readOnly() || (action instanceof Action.Delete && caller.provisions())
                    : caller.isServer(server);
            if (allowed || caller.role() == Caller.Role.OPERATOR) {
                return;
            }
            if (caller.role() != Caller.Role.SERVER) {
                throw new Problem(
                        Code.FORBIDDEN,
                        caller.provisions() ? "a provisioner only creates and deletes" : "a reader changes nothing");
            }
            throw new Problem(
                    Code.FORBIDDEN,
                    action instanceof Action.Delete
                            ? "only an operator's or a provisioner's token may delete a volume"
                            : "this caller acts only as the server " + caller.name()
                                    + ", which must be named as `server`");
        }
    }

    static Order create(CreateRequest in) {
        var keys = new HashMap<Bytes, Bytes>();
        in.getKeysList().forEach(each -> keys.put(bytes(each.getKey()), bytes(each.getValue())));
        return new Create(new NewVolume(in.getVolume(), in.getPrimary(), in.hasSecondary() ? in.getSecondary() : null)
                .withKeys(keys));
    }

    static Order promote(ClaimRequest in) {
        return new Act(in.getVolume(), in.getServer(), new Action.Promote(in.getServer(), epoch(in.getEpoch())));
    }

    static Order switchover(ClaimRequest in) {
        return new Act(in.getVolume(), in.getServer(), new Action.Switchover(in.getServer(), epoch(in.getEpoch())));
    }

    static Order check(ClaimRequest in) {
        return new Act(in.getVolume(), in.getServer(), Transaction.check(in.getServer(), epoch(in.getEpoch())));
    }

    static Order attach(AttachRequest in) {
        return new Act(
                in.getVolume(),
                in.getServer(),
                new Action.Attach(in.getServer(), epoch(in.getEpoch()), in.getSecondary()));
    }

    static Order get(GetRequest in) {
        return new Act(in.getVolume(), null, Transaction.get(bytes(in.getKey())));
    }

    static Order listKeys(ListKeysRequest in) {
        return new ListKeys(in.getVolume(), bytes(in.getPrefix()));
    }

    static Order watchKeys(WatchKeysRequest in) {
        return new Watch(in.getVolume(), 0, bytes(in.getPrefix()), in.getVersion());
    }

    static Order put(PutRequest in) {
        return new Act(
                in.getVolume(),
                in.getServer(),
                Transaction.put(in.getServer(), epoch(in.getEpoch()), bytes(in.getKey()), bytes(in.getValue())));
    }

    static Order cas(CasRequest in) {
        return fenced(
                in.getVolume(),
                in.hasServer() ? in.getServer() : null,
                in.hasEpoch() ? in.getEpoch() : null,
                Transaction.cas(bytes(in.getKey()), bytes(in.getExpected()), bytes(in.getValue())));
    }

    static Order transact(TransactRequest in) {
        var transaction = new Transaction(
                in.getExpectList().stream()
                        .<Condition>map(each -> new Condition.Holds(bytes(each.getKey()), bytes(each.getValue())))
                        .toList(),
                in.getReadsList().stream().map(Order::bytes).toList(),
                in.getWritesList().stream()
                        .map(each -> new Transaction.Write(bytes(each.getKey()), bytes(each.getValue())))
                        .toList());
        return fenced(
                in.getVolume(),
                in.hasServer() ? in.getServer() : null,
                in.hasEpoch() ? in.getEpoch() : null,
                transaction);
    }

    private static Order fenced(String volume, @Nullable String server, @Nullable Long epoch, Transaction plain) {
        var conditions = new ArrayList<>(plain.conditions());
        if (epoch != null) {
            conditions.add(new Condition.EpochIs(epoch(epoch)));
        }
        if (server != null) {
            conditions.add(new Condition.PrimaryIs(server));
        }
        return new Act(volume, server, new Transaction(conditions, plain.reads(), plain.writes()));
    }

    private static long epoch(long epoch) {
        if (epoch < 1 || epoch == Action.ANY_EPOCH) {
            throw new IllegalArgumentException("the epoch must be from 1 to " + (Action.ANY_EPOCH - 1));
        }
        return epoch;
    }

    private static Bytes bytes(ByteString bytes) {
        return Bytes.wrap(bytes.toByteArray());
    }
}
