package io.tidelog.tools;

import io.tidelog.cli.CommandProvider;
import io.tidelog.tools.bench.BenchCommand;
import io.tidelog.tools.demo.DemoCommand;
import io.tidelog.tools.failover.FailoverBenchCommand;
import io.tidelog.tools.faults.FaultCommand;
import io.tidelog.tools.faults.FaultTestCommand;
import io.tidelog.tools.scenario.ScenarioCommand;
import io.tidelog.tools.workload.CheckCommand;
import java.util.List;

/** The commands that generate load, inject faults and check the guarantees. */
public final class ToolCommands implements CommandProvider {
  @Override
  public List<Class<?>> listCommands() {
    return List.of(
        DemoCommand.class,
        BenchCommand.class,
        FailoverBenchCommand.class,
        ScenarioCommand.class,
        CheckCommand.class,
        FaultTestCommand.class,
        FaultCommand.class);
  }
}
