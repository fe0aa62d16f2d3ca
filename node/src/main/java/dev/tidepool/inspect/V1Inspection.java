package dev.tidepool.inspect;

import dev.tidepool.roster.NodeVersion;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Vitals and surveys without {@link Facts}, as 0.3.0 asks and answers them. An upgrade needs `status` to work both ways. */
final class V1Inspection {
    static final Method<Nothing, V1Vitals> VITALS =
            new Method<>(80, "inspect.vitals.v1", Nothing::read, in -> new V1Vitals(Vitals.readWithoutFacts(in)));
    static final Method<Nothing, V1Sighting> SURVEY = new Method<>(
            84, "inspect.survey.v1", Nothing::read, in -> new V1Sighting(Sighting.read(in, Vitals::readWithoutFacts)));

    private V1Inspection() {}

    static void serve(InspectService service, Dispatcher dispatcher) {
        dispatcher.serve(VITALS, (nothing, responder) -> service.vitals(own -> responder.answer(new V1Vitals(own))));
        dispatcher.serve(SURVEY, (nothing, responder) -> service.survey(all -> responder.answer(new V1Sighting(all))));
    }

    static void askVitals(Rpc rpc, int node, long patienceNs, Consumer<@Nullable Vitals> done) {
        Facts known = Facts.NONE.with(Fact.VERSION, NodeVersion.UNANNOUNCED);
        rpc.ask(
                List.of(node),
                VITALS,
                Priority.CLIENT,
                Nothing.NOTHING,
                patienceNs,
                reply -> done.accept(reply == null ? null : reply.vitals().with(known)));
    }

    static void askSurvey(Rpc rpc, int node, long patienceNs, Consumer<@Nullable Sighting> done) {
        rpc.ask(
                List.of(node),
                SURVEY,
                Priority.CLIENT,
                Nothing.NOTHING,
                patienceNs,
                reply -> done.accept(reply == null ? null : reply.sighting()));
    }

    record V1Vitals(Vitals vitals) implements Writable {
        @Override
        public void write(WireWriter out) {
            vitals.writeWithoutFacts(out);
        }
    }

    record V1Sighting(Sighting sighting) implements Writable {
        @Override
        public void write(WireWriter out) {
            sighting.write(out, (each, vitals) -> vitals.writeWithoutFacts(each));
        }
    }
}
