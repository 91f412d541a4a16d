<!-- Not at the root of the class path, where it would configure the programs that depend on this module. -->
<configuration>
  <turboFilter class="io.stageflow.simulation.RaftExceptionFilter"/>
  <root level="OFF"/>
</configuration>
