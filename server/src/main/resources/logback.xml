<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %level %logger{0} %replace(%msg){'\p{Cntrl}',' '}%n</pattern>
    </encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <root level="${STAGEFLOW_LOG_LEVEL:-INFO}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
