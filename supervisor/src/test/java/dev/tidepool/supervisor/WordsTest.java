package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WordsTest {
    private final List<Note> sent = new ArrayList<>();
    private final List<String> done = new ArrayList<>();
    private final Words words = new Words((server, note) -> sent.add(note));

    @Test
    void mirrorAnswersOnlyForItsLinkAndUntilItsFence() {
        words.mirrors("v", new Saved.Twin("a", 7));
        words.take("a", new Note.Ask("v", 7, 1));
        words.take("a", new Note.Ask("v", 8, 2));
        words.take("c", new Note.Ask("v", 7, 3));
        words.fence("v");
        words.take("a", new Note.Ask("v", 7, 4));

        assertThat(sent).containsExactly(new Note.Word("v", 1));
    }

    @Test
    void lateWordAnswersNoLaterQuestion() {
        words.ask("v", new Saved.Twin("b", 7), 1, () -> done.add("first"));
        words.giveUp(2, (volume, task) -> task.run());
        words.ask("v", new Saved.Twin("b", 7), 3, () -> done.add("second"));
        words.take("b", new Note.Word("v", 1));
        words.take("c", new Note.Word("v", 2));
        assertThat(done).containsExactly("first");

        words.take("b", new Note.Word("v", 2));
        words.take("b", new Note.Word("v", 2));
        assertThat(done).containsExactly("first", "second");
    }
}
