package dev.tidepool.anchor;

import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Decision;
import dev.tidepool.rpc.Method;
import dev.tidepool.sim.world.Wires;
import java.util.List;

/** Opens the messages of lean rounds for the judges. */
public final class Bundles {
    public static final Method<?, ?> METHOD = Bundle.METHOD;

    public record Answer(long cell, AcceptorState state) {}

    private Bundles() {}

    public static List<Accept> acceptsIn(Wires.Packet packet) {
        return itemsIn(packet, Item.Ask.class).stream()
                .filter(ask -> ask.vote() != null)
                .map(ask -> new Accept(ask.cell(), ask.slot(), ask.vote(), null))
                .toList();
    }

    public static List<Answer> answersIn(Wires.Packet packet) {
        return itemsIn(packet, Item.Ack.class).stream()
                .filter(ack -> ack.answer() != null)
                .map(ack -> new Answer(ack.cell(), ack.answer()))
                .toList();
    }

    public static List<Decision> decisionsIn(Wires.Packet packet) {
        return itemsIn(packet, Item.Decided.class).stream()
                .map(told -> new Decision(told.cell(), told.slot(), told.value()))
                .toList();
    }

    private static <T> List<T> itemsIn(Wires.Packet packet, Class<T> kind) {
        return !packet.asks(METHOD)
                ? List.of()
                : Bundle.read(packet.requestBody()).items().stream()
                        .filter(kind::isInstance)
                        .map(kind::cast)
                        .toList();
    }
}
