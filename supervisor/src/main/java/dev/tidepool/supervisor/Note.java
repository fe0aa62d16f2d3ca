package dev.tidepool.supervisor;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** One datagram to or from a supervisor. Each tells a present state, so any may be lost, late or repeated. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "note")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Note.Beat.class, name = "beat"),
    @JsonSubTypes.Type(value = Note.Echo.class, name = "echo"),
    @JsonSubTypes.Type(value = Note.Pulse.class, name = "pulse"),
    @JsonSubTypes.Type(value = Note.Kept.class, name = "kept"),
    @JsonSubTypes.Type(value = Note.Hello.class, name = "hello"),
    @JsonSubTypes.Type(value = Note.Bye.class, name = "bye"),
    @JsonSubTypes.Type(value = Note.Broken.class, name = "broken"),
    @JsonSubTypes.Type(value = Note.Count.class, name = "count"),
    @JsonSubTypes.Type(value = Note.Ready.class, name = "ready"),
    @JsonSubTypes.Type(value = Note.Leave.class, name = "leave"),
    @JsonSubTypes.Type(value = Note.Release.class, name = "release"),
    @JsonSubTypes.Type(value = Note.Where.class, name = "where"),
    @JsonSubTypes.Type(value = Note.Here.class, name = "here"),
    @JsonSubTypes.Type(value = Note.Unnamed.class, name = "unnamed")
})
sealed interface Note {
    String volume();

    /**
     * From a primary to its mirror. {@link Link} explains the fields. One with no ticket offers a link.
     *
     * @param hears whether echoes arrive
     * @param sentMs by the primary's clock
     * @param serial counts its beats from 1
     */
    record Beat(
            String volume,
            long epoch,
            long size,
            long offer,
            long resumes,
            long ticket,
            boolean sealed,
            boolean hears,
            long sentMs,
            long serial)
            implements Note {}

    /**
     * The answer to a beat. One with no ticket says that there is no such link.
     *
     * @param promises that its sender has not taken over, and takes the beat for a sign of life
     * @param sentMs that of the beat
     * @param serial that of the beat
     */
    record Echo(
            String volume,
            long offer,
            long ticket,
            int port,
            boolean whole,
            boolean evacuated,
            boolean promises,
            long sentMs,
            long serial)
            implements Note {}

    /**
     * Stands for the beats of many links, but vouches for no read. Release 0.8.0 ignores it, and so goes on getting beats.
     *
     * @param volume only tells the parts of one pulse apart
     * @param marks see {@link Copy#mark}
     */
    record Pulse(String volume, List<Integer> marks, long sentMs) implements Note {}

    /** The answer, with those of the links that the mirror still has. */
    record Kept(String volume, List<Integer> marks, long sentMs, boolean evacuated) implements Note {}

    /** The answer to a note that was not {@linkplain Seals.Letter fresh}. It only brings a stamp. */
    record Hello(String volume) implements Note {}

    /** Ends a link, as an agent stops. A mirror asks for that, and a primary says that it has drained. */
    record Bye(String volume, long ticket) implements Note {}

    /** From a primary whose mirroring has failed. It may be unable to reach Tidepool, and then its secondary promotes. */
    record Broken(String volume, long ticket) implements Note {}

    /**
     * From one of an epoch's copies to the other. {@link Progress} explains the fields. A server that has no whole copy in
     * that epoch answers with one of size 0, so that its peer need not wait for it.
     *
     * @param asks the other to raise its count too. In an answer, it asks the other to let it go first, as it may be whole
     */
    record Count(String volume, long epoch, long size, long own, long heard, boolean asks) implements Note {}

    /** From a deposed copy that nobody has served without, to the primary of this epoch, which may be unable to serve. */
    record Ready(String volume, long epoch) implements Note {}

    /** From a former copy to the primary. A record alone proves nothing, as an operator can attach an empty server. */
    record Leave(String volume) implements Note {}

    /** The answer, if both copies of this epoch are whole. */
    record Release(String volume, long epoch) implements Note {}

    /** From a host to both copies. */
    record Where(String volume) implements Note {}

    /** The answer of a copy that serves, with the key to its port. */
    record Here(String volume, long firstEpoch, int port, String key) implements Note {}

    /** Its answer to a host that the volume's keys do not name. */
    record Unnamed(String volume) implements Note {}
}
