<configuration>
  <appender name="trace" class="pay.tessaly.simulation.world.NodeLogs"/>
  <logger name="io.microraft" level="ERROR"/>
  <root level="INFO">
    <appender-ref ref="trace"/>
  </root>
</configuration>
