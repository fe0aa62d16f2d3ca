package dev.tidepool.server.gateway.api;

import com.google.protobuf.ByteString;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.ServerSearch;
import dev.tidepool.rpc.Denial;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.Exchange;
import dev.tidepool.server.gateway.http.Problem;
import dev.tidepool.transport.system.Sha256;
import dev.tidepool.v1.Reply;
import dev.tidepool.volumes.CredentialGuard;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How a request ended, ready for either encoding. */
record Answer(Code code, Reply reply) {
    private static final String FORGOTTEN =
            "the volume no longer knows what became of a request this old: read it to find out, and check your clock";

    private static final String NO_COPY_YET =
            "a server changes only the volumes of which it has a copy, and another try with this key may be applied once it has one";

    private static final String OUT_OF_REACH =
            "a server changes only the volumes of which it has a copy, and a tenant reaches only names under its prefix";
    private static final String BARRED_FOR_NOW =
            "the server is barred, and another try with this key may be granted once it is not; see `tidepool servers`";

    private static final String EPOCH_TO_COME =
            "the volume has not reached this epoch, and another try with this key may be granted once it has";

    private static final String REUSE_NEEDS_KEY =
            "a volume of this name was deleted, or the catalog can no longer tell, so the request needs an "
                    + RequestKeys.HEADER + " header: " + RequestKeys.FORMS;

    private static final int VERSION_BYTES = 16;
    private static final String TOO_FEW = "too few nodes answered in time";
    private static final String REFUSED = "the nodes refuse the agent's credential, as ";
    private static final String FULL =
            "a node of this volume is short of memory, disk space or file descriptors, and takes no write that needs more; `tidepool status` names it";

    static Answer of(Outcome outcome) {
        if (outcome instanceof Outcome.Answered answered) {
            return of(answered.result());
        }
        if (outcome instanceof Outcome.NotApplied failed) {
            return switch (failed.reason()) {
                case GONE ->
                    new Answer(
                            Code.NO_SUCH_VOLUME,
                            because(Code.NO_SUCH_VOLUME, failed.reason()).build());
                case NO_SUCH_SERVER -> retryable(Code.UNAVAILABLE, failed.reason(), 0);
                case OVERLOADED -> retryable(Code.OVERLOADED, failed.reason(), failed.retryAfterNs());
                case FULL -> retryable(Code.FULL, failed.reason(), failed.retryAfterNs());
                case NO_MAJORITY, FORGOTTEN, BARRED, EARLY, ROLLED_BACK ->
                    retryable(Code.UNAVAILABLE, failed.reason(), 0);
                case FORBIDDEN ->
                    new Answer(
                            Code.FORBIDDEN,
                            because(Code.FORBIDDEN, failed.reason()).build());
                case CREDENTIAL_EXPIRED, CREDENTIAL_REVOKED, KEY_UNKNOWN ->
                    new Answer(
                            Code.UNAUTHENTICATED,
                            because(Code.UNAUTHENTICATED, failed.reason()).build());
            };
        }
        var unknown = (Outcome.Unknown) outcome;
        Outcome.Reason reason = unknown.reason();
        if (unknown.retryAfterNs() > 0) {
            // As for any answer here, "not applied" speaks of this try alone.
            return retryable(
                    reason == Outcome.Reason.FULL ? Code.FULL : Code.OVERLOADED, reason, unknown.retryAfterNs());
        }
        return switch (reason) {
            case OVERLOADED, FULL, NO_MAJORITY -> retryable(Code.TIMED_OUT, reason, 0);
            case GONE, FORGOTTEN, BARRED, EARLY, ROLLED_BACK -> unknown(reason);
            // Nothing binds the key, and the server may have a copy when another try arrives.
            case FORBIDDEN -> plain(Code.UNKNOWN, "forbidden", NO_COPY_YET);
            case CREDENTIAL_EXPIRED, CREDENTIAL_REVOKED, KEY_UNKNOWN, NO_SUCH_SERVER ->
                unknown.onlyOtherTries() ? notApplied(reason) : unknown(reason);
        };
    }

    /** {@code record} is that of a volume just created. */
    static Answer of(Creation creation, @Nullable VolumeRecord record) {
        if (creation.equals(Creation.OVERTAKEN)) {
            return plain(Code.BAD_INPUT, "bad_input", REUSE_NEEDS_KEY);
        }
        return switch (creation.status()) {
            case CREATED -> of(new Result(Verdict.OK, Objects.requireNonNull(record), List.of()));
            case EXISTS -> plain(Code.EXISTS, "exists", "a volume of this name exists, and is left as it is");
            case BAD_INPUT -> plain(Code.BAD_INPUT, "bad_input", creation.problem());
            case FAILED ->
                creation.equals(Creation.FULL)
                        ? plain(Code.FULL, "full", creation.problem())
                        : plain(
                                Code.UNAVAILABLE,
                                creation.lacksServer() ? "no_such_server" : "unavailable",
                                creation.problem());
            case UNKNOWN ->
                creation.equals(Creation.FORGOTTEN)
                        ? plain(Code.UNKNOWN, "forgotten", creation.problem())
                        : plain(Code.TIMED_OUT, "no_majority", creation.problem());
        };
    }

    static Answer of(Problem problem) {
        Reply.Builder reply = reply(problem.code(), problem.reason(), problem.getMessage());
        long retryAfterMs = problem.retryAfterMs();
        return new Answer(problem.code(), (retryAfterMs > 0 ? reply.setRetryAfterMs(retryAfterMs) : reply).build());
    }

    static Answer of(Result result) {
        Code code = result.verdict() == Verdict.OK ? Code.OK : Code.REFUSED;
        Reply.Builder reply = switch (result.verdict()) {
            case OK -> reply(code);
            case TOO_LARGE ->
                reply(
                        code,
                        "too_large",
                        "a volume's keys and values take at most " + CellState.MAX_VOLUME_KEY_BYTES + " bytes");
            case NO_SUCH_SERVER ->
                reply(code, "no_such_server", "the cluster has no such storage server; see `tidepool servers`");
            case BARRED ->
                reply(
                        code,
                        "barred",
                        "it would give a copy or an epoch to a barred or removed server, or copy that server's data; see `tidepool servers`");
            case REFUSED, DELETED ->
                reply(code, "condition_failed", "the server, the epoch or an expected value is not the current one");
        };
        reply.setRecord(shown(result.record()));
        result.values().forEach(value -> reply.addValues(ByteString.copyFrom(value.toArray())));
        return new Answer(code, reply.build());
    }

    /** The version is a digest, so that every node gives the same and a write to other keys leaves it. */
    static Answer ofKeys(CellState state, Bytes prefix) {
        Reply.Builder reply = reply(Code.OK).setRecord(shown(state.record()));
        var all = new WireWriter();
        state.keys().under(prefix).forEach((key, value) -> {
            reply.addKeysBuilder()
                    .setKey(ByteString.copyFrom(key.toArray()))
                    .setValue(ByteString.copyFrom(value.toArray()));
            all.bytes(key).bytes(value);
        });
        return new Answer(
                Code.OK,
                reply.setVersion(HexFormat.of().formatHex(Sha256.of(all.toArray()), 0, VERSION_BYTES))
                        .build());
    }

    static dev.tidepool.v1.VolumeRecord.Builder shown(VolumeRecord record) {
        var shown = dev.tidepool.v1.VolumeRecord.newBuilder()
                .setEpoch(record.epoch())
                .setPrimary(record.primary());
        return record.secondary() == null ? shown : shown.setSecondary(record.secondary());
    }

    Answer showing(VolumeRecord record) {
        return new Answer(code, reply.toBuilder().setRecord(shown(record)).build());
    }

    /** For a request that changes nothing. */
    static Answer noMajority() {
        return retryable(Code.UNAVAILABLE, Outcome.Reason.NO_MAJORITY, 0);
    }

    static Answer notApplied(Outcome.Reason reason) {
        return of(new Outcome.NotApplied(reason, 0, Effort.NONE));
    }

    /** If nodes refused the credential or key while this answer was waited for, that is why too few answered. */
    Answer explainedBy(@Nullable Denial refusal) {
        if (refusal == null || !reply.getReason().equals("no_majority")) {
            return this;
        }
        Outcome.Reason reason = CredentialGuard.reasonFor(refusal);
        return code == Code.UNAVAILABLE ? notApplied(reason) : unknown(reason);
    }

    /** A node's caller can go elsewhere. Its token was good, so a key that other nodes refuse is this node's trouble, and no 401. */
    Answer atGateway() {
        if (reply.getMessage().equals(TOO_FEW)) {
            return new Answer(
                    code,
                    reply.toBuilder().setMessage(TOO_FEW + "; try another node").build());
        }
        if (!reply.getReason().equals("key_unknown")) {
            return this;
        }
        return new Answer(
                code == Code.UNAUTHENTICATED ? Code.UNAVAILABLE : Code.TIMED_OUT,
                reply.toBuilder()
                        .setMessage(
                                "the other nodes refuse this node's key, so its cluster file is out of date; try another node")
                        .setRetryAfterMs(Exchange.retryHintMs())
                        .build());
    }

    private static Answer unknown(Outcome.Reason reason) {
        return new Answer(Code.UNKNOWN, because(Code.UNKNOWN, reason).build());
    }

    static Answer keyAhead(long byUs) {
        return plain(
                Code.BAD_INPUT,
                "bad_input",
                "the key's time is " + TimeUnit.MICROSECONDS.toSeconds(byUs)
                        + " s ahead of the cluster's; set your clock");
    }

    static Answer plain(Code code, String reason, String message) {
        return new Answer(code, reply(code, reason, message).build());
    }

    static Answer retryable(Code code, Outcome.Reason reason, long hintNs) {
        long retryAfterMs = hintNs > 0 ? 1 + hintNs / Scheduler.MS : Exchange.retryHintMs();
        return new Answer(
                code, because(code, reason).setRetryAfterMs(retryAfterMs).build());
    }

    private static Reply.Builder because(Code code, Outcome.Reason reason) {
        return switch (reason) {
            case NO_MAJORITY -> reply(code, "no_majority", TOO_FEW);
            case NO_SUCH_SERVER ->
                reply(code, "no_such_server", "no node in reach knows this storage server; " + ServerSearch.ADVICE);
            case OVERLOADED -> reply(code, "overloaded", "the volume or its nodes have too much to do");
            case FULL -> reply(code, "full", FULL);
            case GONE -> reply(code, "no_such_volume", "there is no such volume");
            case FORGOTTEN -> reply(code, "forgotten", FORGOTTEN);
            case BARRED -> reply(code, "barred", BARRED_FOR_NOW);
            case EARLY -> reply(code, "forgotten", EPOCH_TO_COME);
            case FORBIDDEN -> reply(code, "forbidden", OUT_OF_REACH);
            case CREDENTIAL_EXPIRED -> reply(code, "credential_expired", REFUSED + Denial.EXPIRED.because());
            case CREDENTIAL_REVOKED -> reply(code, "credential_revoked", REFUSED + Denial.REVOKED.because());
            case ROLLED_BACK ->
                reply(
                        code,
                        "rolled_back",
                        "the cluster has forgotten a record that this agent saw; `tidepool status` says more");
            case KEY_UNKNOWN -> reply(code, "key_unknown", REFUSED + Denial.UNKNOWN_KEY.because());
        };
    }

    private static Reply.Builder reply(Code code, String reason, String message) {
        return reply(code).setReason(reason).setMessage(message);
    }

    static Reply.Builder reply(Code code) {
        return Reply.newBuilder()
                .setOutcome(dev.tidepool.v1.Outcome.valueOf(code.outcome().toUpperCase(Locale.ROOT)));
    }
}
