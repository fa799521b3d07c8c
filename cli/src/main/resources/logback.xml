<configuration>
  <appender name="stdout" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <root level="${TPAY_LOG_LEVEL:-INFO}">
    <appender-ref ref="stdout"/>
  </root>
</configuration>
