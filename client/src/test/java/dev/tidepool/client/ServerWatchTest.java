package dev.tidepool.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.watch.ServerNews;
import dev.tidepool.watch.ServerNews.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerWatchTest {
    @ParameterizedTest
    @CsvSource({
        "HELD HELD HELD, HELD",
        "HELD LEFT HELD, LEFT HELD",
        "DELETED HELD LEFT, DELETED LEFT",
        "LEFT HELD DELETED HELD LEFT HELD, DELETED LEFT HELD"
    })
    void aBusyListenerStillHearsThatAVolumeWent(String posted, String expected) {
        var tasks = new ArrayList<Runnable>();
        var mailbox = new Mailbox(tasks::add);
        var heard = new ArrayList<String>();
        for (String kind : posted.split(" ", -1)) {
            VolumeRecord record = kind.equals("DELETED") ? null : new VolumeRecord(1, "s1", null);
            var news = new ServerNews(Kind.valueOf(kind), "v", record, null);
            ServerWatch.post(mailbox, news, told -> heard.add(told.kind().name()));
        }
        tasks.forEach(Runnable::run);
        assertThat(heard).isEqualTo(List.of(expected.split(" ", -1)));
    }
}
