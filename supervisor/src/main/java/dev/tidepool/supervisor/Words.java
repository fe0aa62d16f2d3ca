package dev.tidepool.supervisor;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * Gets a mirror's word for a read past both supervisors' threads: the gate's thread asks, and the threads that receive
 * datagrams answer. It says what {@link Copy#confirm} would, which remains for all that is not answered at once.
 * Thread-safe. See journal/pulses.md.
 */
final class Words {
    private final BiConsumer<String, Note> post;
    private final AtomicLong serials = new AtomicLong();

    /** By volume, the link that this server has echoed as a mirror since its last fence. It serves only after the next. */
    private final Map<String, Saved.Twin> mirrored = new ConcurrentHashMap<>();

    /** By serial. Whoever removes one must see to its task. */
    private final Map<Long, Question> questions = new ConcurrentHashMap<>();

    private record Question(String volume, String peer, long askedMs, Runnable done) {}

    Words(BiConsumer<String, Note> post) {
        this.post = post;
    }

    void mirrors(String volume, Saved.Twin link) {
        mirrored.put(volume, link);
    }

    /** Call it before the driver gets the order. Returns whether this was a mirror. */
    boolean fence(String volume) {
        return mirrored.remove(volume) != null;
    }

    void ask(String volume, Saved.Twin link, long nowMs, Runnable done) {
        long serial = serials.incrementAndGet();
        questions.put(serial, new Question(volume, link.server(), nowMs, done));
        post.accept(link.server(), new Note.Ask(volume, link.ticket(), serial));
    }

    /** Returns whether the note was one of these. */
    boolean take(String from, Note note) {
        if (note instanceof Note.Ask ask && new Saved.Twin(from, ask.ticket()).equals(mirrored.get(ask.volume()))) {
            post.accept(from, new Note.Word(ask.volume(), ask.serial()));
        } else if (note instanceof Note.Word word) {
            Question open = questions.get(word.serial());
            if (open != null && open.peer().equals(from) && questions.remove(word.serial(), open)) {
                open.done().run();
            }
        }
        return note instanceof Note.Ask || note instanceof Note.Word;
    }

    /** Gives up the questions from before that time, and hands over their volumes and tasks. */
    void giveUp(long beforeMs, BiConsumer<String, Runnable> otherWay) {
        questions.forEach((serial, open) -> {
            if (open.askedMs() < beforeMs && questions.remove(serial, open)) {
                otherWay.accept(open.volume(), open.done());
            }
        });
    }
}
