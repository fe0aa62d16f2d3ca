<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level %msg%n</pattern>
    </encoder>
  </appender>
  <appender name="queue" class="dev.tidepool.server.log.LogQueue">
    <appender-ref ref="stderr"/>
  </appender>
  <root level="${TIDEPOOL_LOG_LEVEL:-INFO}">
    <appender-ref ref="queue"/>
  </root>
</configuration>
