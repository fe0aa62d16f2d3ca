package dev.tidepool.health;

import dev.tidepool.gossip.Topic;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** The requests of failure detection. */
final class HealthMethods {
    static final Topic DIAGNOSES = new Topic(
            new Topic.Codes(MethodCode.HEALTH_NEWS, MethodCode.HEALTH_COMPARE, MethodCode.HEALTH_PULL),
            Diagnoses.GROUPS,
            entry -> entry.value().reader().whole(Diagnosis::read));

    static final Method<Nothing, Heartbeat> PING =
            new Method<>(MethodCode.HEALTH_PING, Nothing::read, in -> new Heartbeat(in.int64(), in.int64()));

    static final Method<Suspect, Testimony> PROBE =
            new Method<>(MethodCode.HEALTH_PROBE, in -> new Suspect(in.int32()), in -> new Testimony(in.bool()));

    private HealthMethods() {}

    /** The digests cover every node's incarnation and disk, so an observer that has missed news of either pulls it. */
    record Heartbeat(long rosterRoot, long diagnosesRoot) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int64(rosterRoot).int64(diagnosesRoot);
        }
    }

    record Suspect(int node) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int32(node);
        }
    }

    record Testimony(boolean reached) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.bool(reached);
        }
    }
}
