<configuration>
  <appender name="stdout" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <!-- These two report as errors what is routine here: a follower that lost its disk, and a finished handover. -->
  <logger name="io.microraft.impl.handler.AppendEntriesFailureResponseHandler" level="OFF"/>
  <logger name="io.microraft.impl.task.TransferLeadershipTask" level="OFF"/>
  <!-- The load generator has many clients a node, and each would report the same outage. -->
  <logger name="pay.tessaly.http.HttpClient" level="${tpay.client.log.level:-INHERITED}"/>
  <!-- Their debug lines hold signed requests, and every object's bytes. -->
  <logger name="org.apache.hc" level="WARN"/>
  <logger name="software.amazon.awssdk" level="WARN"/>
  <root level="${TPAY_LOG_LEVEL:-INFO}">
    <appender-ref ref="stdout"/>
  </root>
</configuration>
