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
  <!-- Only this appender's own thread writes. If nobody reads the output, the queue fills and later lines are dropped. -->
  <appender name="queue" class="net.logstash.logback.appender.LoggingEventAsyncDisruptorAppender">
    <filter class="pay.tessaly.daemon.rehearsal.ScratchLogFilter"/>
    <listener class="pay.tessaly.node.NodeLog$DropCounter"/>
    <ringBufferSize>16384</ringBufferSize>
    <threadNameFormat>log-output</threadNameFormat>
    <!-- It would report each drop on standard output, from the thread that must not wait. -->
    <addDefaultStatusListener>false</addDefaultStatusListener>
    <appender-ref ref="stdout"/>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <!-- It logs an error whenever its timer outlasts a hand-over that has ended. A leader deals with a failed one itself. -->
  <logger name="io.microraft.impl.task.TransferLeadershipTask" level="OFF"/>
  <!-- It logs an error for a follower that has lost its log's end, which then copies the state. -->
  <logger name="io.microraft.impl.handler.AppendEntriesFailureResponseHandler" level="OFF"/>
  <!-- Its debug lines can hold the bytes that were read. -->
  <logger name="io.netty" level="INFO"/>
  <!-- Their debug lines hold signed requests, and every object's bytes. -->
  <logger name="org.apache.hc" level="WARN"/>
  <logger name="software.amazon.awssdk" level="WARN"/>
  <root level="${TPAY_LOG_LEVEL:-INFO}">
    <appender-ref ref="queue"/>
  </root>
</configuration>
