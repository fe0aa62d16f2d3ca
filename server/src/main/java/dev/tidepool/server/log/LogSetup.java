package dev.tidepool.server.log;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;

/** Sends the log to standard error through the {@link LogQueue}. It is code, since reading XML or a pattern would delay a node's first vote. */
public final class LogSetup extends ContextAwareBase implements Configurator {
    @Override
    public ExecutionStatus configure(LoggerContext loggers) {
        var encoder = new LayoutWrappingEncoder<ILoggingEvent>();
        encoder.setContext(loggers);
        encoder.setLayout(new Line());
        encoder.start();

        var stderr = new ConsoleAppender<ILoggingEvent>();
        stderr.setContext(loggers);
        stderr.setTarget("System.err");
        stderr.setEncoder(encoder);
        stderr.start();

        var queue = new LogQueue();
        queue.setContext(loggers);
        queue.setName("queue");
        queue.addAppender(stderr);
        queue.start();

        Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.toLevel(System.getenv("TIDEPOOL_LOG_LEVEL"), Level.INFO));
        root.addAppender(queue);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    private static final class Line extends LayoutBase<ILoggingEvent> {
        private static final int LEVEL_COLUMNS = 6;
        private static final DateTimeFormatter TIME =
                new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

        @Override
        public String doLayout(ILoggingEvent event) {
            String level = event.getLevel().toString();
            return TIME.format(event.getInstant())
                    + ' '
                    + level
                    + " ".repeat(LEVEL_COLUMNS - level.length())
                    + event.getFormattedMessage()
                    + '\n'
                    + ThrowableProxyUtil.asString(event.getThrowableProxy());
        }
    }
}
