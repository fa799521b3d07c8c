<configuration>
  <appender name="stdout" class="ch.qos.logback.core.ConsoleAppender">
    <encoder class="net.logstash.logback.encoder.LoggingEventCompositeJsonEncoder">
      <providers>
        <timestamp>
          <fieldName>time</fieldName>
          <pattern>yyyy-MM-dd'T'HH:mm:ss.SSSX</pattern>
          <timeZone>UTC</timeZone>
        </timestamp>
        <logLevel/>
        <message/>
        <keyValuePairs/>
        <loggerName>
          <fieldName>logger</fieldName>
          <shortenedLoggerNameLength>0</shortenedLoggerNameLength>
        </loggerName>
        <stackTrace/>
      </providers>
    </encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <!-- Its debug lines can hold the bytes that were read. -->
  <logger name="io.netty" level="INFO"/>
  <root level="${TPAY_LOG_LEVEL:-INFO}">
    <appender-ref ref="stdout"/>
  </root>
</configuration>
