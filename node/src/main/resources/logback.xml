<configuration>
  <!-- Logback would otherwise warn about the appender that STAGEFLOW_LOG_FORMAT does not select. -->
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <!-- The nodes of a machine share one log. -->
  <variable name="node" value="${stageflow.node:-}" scope="context"/>
  <appender name="text" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <filter class="io.stageflow.server.logging.RateLimitFilter"/>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %level %replace(node=%property{node} ){'^node=(null)? $',''}%logger{0} %replace(%msg){'\p{Cntrl}',' '} %kvp%n</pattern>
    </encoder>
  </appender>
  <appender name="json" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <filter class="io.stageflow.server.logging.RateLimitFilter"/>
    <encoder class="ch.qos.logback.classic.encoder.JsonEncoder">
      <withFormattedMessage>true</withFormattedMessage>
      <withMDC>false</withMDC>
      <withNanoseconds>false</withNanoseconds>
      <withSequenceNumber>false</withSequenceNumber>
    </encoder>
  </appender>
  <logger name="io.microraft" level="ERROR"/>
  <!-- It recommends a JVM module for vector search, which the index does not use. -->
  <logger name="org.apache.lucene.internal.vectorization" level="ERROR"/>
  <root level="${STAGEFLOW_LOG_LEVEL:-INFO}">
    <appender-ref ref="${STAGEFLOW_LOG_FORMAT:-text}"/>
  </root>
</configuration>
