package dev.tidepool.cli.command.volume;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.wire.Bytes;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that only spell one action. */
public final class PlainCommands {
    private PlainCommands() {}

    @Command(name = "read", header = "Show a volume's epoch, primary and secondary.")
    public static final class Read extends VolumeCommand {
        @Override
        Action action() {
            return Transaction.READ;
        }
    }

    @Command(name = "check", header = "Ask whether a server is the primary in an epoch that is current.")
    public static final class Check extends VolumeCommand {
        @Mixin
        private final Claim claim = new Claim();

        @Override
        Action action() {
            return Transaction.check(claim.server, claim.epoch());
        }
    }

    @Command(
            name = "promote",
            header = "Make one of a volume's copies its only one, in the next epoch.",
            description =
                    "It is safe to run again. A repeat of a granted request is granted while the epoch that it made is current.")
    public static final class Promote extends VolumeCommand {
        @Mixin
        private final Claim claim = new Claim();

        @Override
        Action action() {
            return new Action.Promote(claim.server, claim.epoch());
        }
    }

    @Command(
            name = "switchover",
            header = "As the primary, change places with the secondary, two epochs on.",
            description =
                    "The primary must have stopped taking writes, and have mirrored all that it took. Then nothing has to be copied again.")
    public static final class Switchover extends VolumeCommand {
        @Mixin
        private final Claim claim = new Claim();

        @Override
        Action action() {
            return new Action.Switchover(claim.server, claim.epoch());
        }
    }

    @Command(name = "get", header = "Show the value of a key.")
    public static final class Get extends VolumeCommand {
        @Parameters(index = "1", paramLabel = "KEY", description = "The key.")
        private String key = "";

        @Override
        Action action() {
            return Transaction.get(nonEmpty("key", key));
        }
    }

    @Command(name = "put", header = "As the primary, set a key.")
    public static final class Put extends VolumeCommand {
        @Mixin
        private final Claim claim = new Claim();

        @Parameters(index = "1", paramLabel = "KEY", description = "The key.")
        private String key = "";

        @Parameters(index = "2", paramLabel = "VALUE", description = "Its new value.")
        private String value = "";

        @Override
        Action action() {
            return Transaction.put(claim.server, claim.epoch(), nonEmpty("key", key), nonEmpty("value", value));
        }
    }

    @Command(name = "cas", header = "Set a key if it holds what is expected.")
    public static final class Cas extends VolumeCommand {
        @Parameters(index = "1", paramLabel = "KEY", description = "The key.")
        private String key = "";

        @Parameters(index = "2", paramLabel = "VALUE", description = "Its new value.")
        private String value = "";

        @Option(
                names = "--expect",
                paramLabel = "OLD",
                description = "The value that it must hold. Default: it must be absent.")
        private String expected = "";

        @Override
        Action action() {
            return Transaction.cas(nonEmpty("key", key), Bytes.utf8(expected), nonEmpty("value", value));
        }
    }
}
