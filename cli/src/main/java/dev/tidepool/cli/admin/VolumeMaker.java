package dev.tidepool.cli.admin;

import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.csv.BadInputException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Creates volumes, once the roster has their storage servers. */
public final class VolumeMaker {
    private final Operator operator;
    private final Connection connection;

    public VolumeMaker(Operator operator) {
        this.operator = operator;
        connection = operator.connection;
    }

    public Creation create(NewVolume volume) {
        requireServers(volume.servers());
        return connection.await(done -> new Creator(connection.rpc, connection.reader.view()).create(volume, done));
    }

    /** Fetches a roster that has these storage servers, or says which one it could not find. */
    void requireServers(Collection<String> names) {
        operator.fetchRoster();
        connection.awaitEnd(done -> connection.reader.seekServers(names, done));
        List<String> missing = operator.fromRoster(roster -> roster.missingServers(names));
        missing.stream().findFirst().ifPresent(name -> {
            if (operator.fromRoster(roster -> roster.removed(name))) {
                throw new BadInputException(
                        "the storage server '" + name + "' was removed; `tidepool add-servers` adds it again");
            }
            throw new CommandFailure(Exit.NOT_APPLIED, Creation.lacking(name).problem());
        });
    }

    /** Does not block. The listener runs on the loop. */
    CompletableFuture<Boolean> createAll(List<NewVolume> volumes, Creator.Share share, Creator.Listener listener) {
        return connection.start(done -> new Creator(connection.rpc, connection.reader.view())
                .createAll(volumes, share, listener, () -> done.accept(true)));
    }
}
